# A mount by autofs or `x-systemd.automount` hung, and any mount from fstab kept its caller's directory busy

**State** Fixed.

**Kind** Hang.

**Cause** `mount.realmfs` started the mount's process in a new session. Until an automounter has finished, the kernel holds every process that touches the mount point, except those in the automounter's process group.
The process also kept its working directory. And options that only ask for what a mount does anyway, such as `allow_other`, were refused.

**Fix** The process makes its paths absolute and leaves the directory at its start, and the session once the kernel has the mount. Leaving both then was too late: `mount` could return first, in 2 of 12 runs. More options are idle.

**Test** `TestAMountLeavesItsCallerOnlyOnceMounted` checks the process group before the mount and after it, which needs no autofs.
