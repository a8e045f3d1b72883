# If the first of two name servers is silent, no new connection can be made to any server

**State** Fixed.

**Kind** Hang.

**Promise** Cutting off one machine "may cost time", but must not stop the farm. docs/operations.md sets the cluster up with host names.

**Needs** One silent name server that is first in `/etc/resolv.conf`, and host names that are not in `/etc/hosts`, with no local caching resolver. Other programs only get some seconds slower. That is an ordinary fault.

**Seen** Real processes in a network namespace, every time. `getent` still answered. `realmfs status` said "no meta node answers ... lookup: i/o timeout", and a new mount reached no server in 60 s. Mounting worked once the name server was back.
Connections that are open go on working. By the code, a server that restarts meanwhile can reach nobody, and a link that was closed for being idle cannot be opened again.

**Cause** `dialLimit` is 2 s and covers the look-up too (internal/wire/transport/transport.go:36, :292). The resolver waits 5 s for the first name server before it asks the second, and each new attempt begins with the first again. (Line numbers are those of 34e1abb.)

**Fix** Names are looked up apart from the dial (`internal/wire/transport/names.go`), once at a time for each host, for up to a minute, and no call can cancel that. The last answer serves if a look-up fails, or takes over 100 ms.
A wait for a host's first look-up counts as time in line, so `realmfs status` and the other commands outlast it too. `dialLimit` is unchanged. In the original reproducer both `status` and a new mount now work.

**Test** `TestASlowLookupCountsAgainstNeitherTheDialNorTheCall` and `TestTheLastAnswerServesWhileLookupsFailOrHang` in `internal/wire/transport/names_test.go`.

**Cost** While look-ups are slow, a host that has moved is dialled at its old address until one ends. A name that has been deleted keeps its last address until the process ends.
With every name server silent, a command waits for the resolver to give up before it says so.

**Attack** A second reader reran the original reproducer, which passes, and then silenced both name servers. The mount that was running went on saving. `realmfs status` named the failed look-ups after 20 s,
and a new mount worked once one name server was back. By reading, a router does not look for another leader during the first look-up of its guess, which ends within a minute. Nothing was changed.
