# A user without any credential kills every meta node and store by opening connections

**State** Open.

**Kind** Crash, security.

**Promise** With TLS only holders of credentials can do anything. docs/security.md admits that "nothing limits the connections of a stranger", but not that servers die of it. Its advice, a firewall, does not keep out the ordinary users of render nodes.

**Needs** To reach the ports, and as many connections as a server has descriptors. The reproducer gives the servers 2,048. The systemd units give them 1,048,576, which takes some twenty to forty addresses, unless memory runs out first. A server that is started in another way has its shell's hard limit.

**Seen** In every run all three metas and all three stores exited within a minute, with "too many open files", and saves stopped at once. The data was sound after a restart.

**Cause** internal/wire/transport/server.go:62 accepts without any limit, and keeps a silent connection for 30 s. Sockets then take the descriptors that Pebble needs, and a failed open counts as a failed disk. (Line numbers are those of 34e1abb.)

**Fix** None yet: worse bugs came first. This is proposed, and not proved. Bound the connections that have not finished their handshake, for each address and in all, by a share of RLIMIT_NOFILE. When it is full, close the oldest. A limit of a quarter, with that eviction, made this reproducer pass.
The trap is to stop accepting when full, which lets the stranger keep honest nodes out. The budget of 131,072 client connections should fit the descriptor limit too, and so should the `--http` listeners.

**Test** `TestReproducers`, which runs `internal/e2e/reproducers/testdata/security-stranger-stops-the-servers/run`. It is expected to fail.

**Known issue** Anybody who reaches the ports can crash the servers with connections. Limit connections for each address in a firewall.
