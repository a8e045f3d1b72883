# After root's plain `up`, any local user was an administrator

**State** Fixed.

**Found by** an independent tester who worked from public reports of other file systems (a model).

**Seen** The user nobody copied all metadata, fenced root's mount, and read a file of mode 600 through a mount of its own.

**Cause** Without TLS a server let in whoever reached its port, and everybody reaches loopback.

**Fix** Without TLS or `--insecure`, a server or a cache asks the kernel who owns the caller's socket, and serves only root and its own user. They and the mounts of `up` also ask who owns a listener before they send to it,
since another user can take the port of a store that is down, and was then sent file data.

**Options** TLS by default would have ended `realmfs mount --metas` and `status --metas` without a credential, and would not cover servers that are started by hand.
The profiles already read `/proc/net/tcp`, but that takes time for each socket of the machine, and so its square in a launch. Both now ask `sock_diag` for one socket.

**Cost** One netlink call at each end for each new connection. The kernel needs `tcp_diag`, as `ss` does.

**Test** `TestAClusterWithoutTLSServesOnlyItsUserAndRoot` and `TestAnotherUserAtAStoppedStoresPortIsSentNothing`.
