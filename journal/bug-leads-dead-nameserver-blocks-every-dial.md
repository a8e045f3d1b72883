# If the first of two name servers is silent, no new connection can be made to any server

**State** Open.

**Kind** Hang.

**Promise** Cutting off one machine "may cost time", but must not stop the farm. docs/operations.md sets the cluster up with host names.

**Needs** One silent name server that is first in `/etc/resolv.conf`, and host names that are not in `/etc/hosts`, with no local caching resolver. Other programs only get some seconds slower. That is an ordinary fault.

**Seen** Real processes in a network namespace, every time. `getent` still answered. `realmfs status` said "no meta node answers ... lookup: i/o timeout", and a new mount reached no server in 60 s. Mounting worked once the name server was back.
Connections that are open go on working. By the code, a server that restarts meanwhile can reach nobody, and a link that was closed for being idle cannot be opened again.

**Cause** `dialLimit` is 2 s and covers the look-up too (internal/wire/transport/transport.go:36, :292). The resolver waits 5 s for the first name server before it asks the second, and each new attempt begins with the first again. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Look names up apart from the dial, with a long limit and a context that no call can cancel. Keep the last answer, and use it while a look-up is slow or fails.
The trap: raising `dialLimit` made the reproducer pass, but it slows the notice of dead machines, and `status` gives up after 2 s anyway.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/leads-dead-nameserver-blocks-every-dial/run`. It is expected to fail.

**Known issue** No new connection can be made while the first name server is silent. Put the servers in `/etc/hosts`.
