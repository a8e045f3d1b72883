# The gateway answered a copy within the share before it was confirmed

**State** Fixed, for a gateway that is mounted as its guide says.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** A workstation was told that all bytes were copied. The gateway was then fenced, and the farm had an empty file. Only the answer to the close said so.

**Cause** Samba's `sync always` covers only a write. For a copy it calls `copy_file_range`, and answers with no `fsync`. None of its settings changes that.

**Fix** A mount with the option `gateway` confirms each copy before that returns. That takes two places, since the mount leaves some copies to the kernel, such as those out of a snapshot.
They arrive as short writes, which it then confirms one by one. Our first bound for "short" was 256 bytes, which missed them all.

**Cost** A copy that the kernel makes waits for one commit for each piece. That was not timed.

**Test** `TestAGatewayConfirmsACopyBeforeItReturns`. It uses no Samba, and the tester's script was not run with the option.
