# During an outage, `realmfs quota` ignores SIGTERM and the first Ctrl-C, and waits without a word

**State** Fixed.

**Kind** Hang.

**Promise** "While servers are down, calls wait... A signal that kills the caller ends the wait within a second" (docs/semantics.md). The snapshot commands keep this.

**Needs** Metas without a leader, and a script such as `timeout 10 realmfs quota get ...`, which then waits for as long as the outage lasts. A second signal, at least a second later, ends it. No data is at risk.

**Seen** Every time, for `quota get`, and by hand for `quota set`. `snapshot list` ends a second after the signal.

**Cause** internal/cli/root.go:24 catches the signal for every command, and only cancels a context. The quota commands are in an ioctl, and `newQuota` (internal/cli/quota.go) does not call `attend`, as `newSnapshot` does. (Line numbers are those of 34e1abb.)

**Fix** The quota commands are attended as the snapshot commands are. They are the only others that ask a mount.

**Test** `TestCommandsThatAskAMountCanBeSignalled` in internal/cli. The original reproducer passes.

**Cost** None known.

**Attack** A second reader read `attend`, which reaches all four subcommands, and ran the original reproducer, which passes. Its author saw each new Go test fail without the fix.
