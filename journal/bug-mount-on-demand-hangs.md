# A mount by autofs or `x-systemd.automount` hung, and any mount from fstab kept its caller's directory busy

**State** Fixed.

**Kind** Hang.

**Cause** `mount.realmfs` started the mount's process in a new session. Until an automounter has finished, the kernel holds every process that touches the mount point, except those in the automounter's process group.
The process also kept its working directory. And options that only ask for what a mount does anyway, such as `allow_other`, were refused.

**Fix** The process leaves the session and the directory once the kernel has the mount, and makes its paths absolute before that. More options are idle.

**Test** `TestAMountLeavesItsCallerOnlyOnceMounted` checks the process group before the mount and after it, which needs no autofs.
