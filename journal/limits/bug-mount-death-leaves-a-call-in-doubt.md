# A call that fails as its mount dies may still take effect

**State** A limit.

**Known issue** Wrong answer, by one fault: A call that fails because its mount dies may have taken effect.

**Kind** Others.

**Seen** A mount was killed while its `mkdir` waited at the shard. The call failed, and the directory was made.

**Cause** The kernel fails every request of a dead mount by itself, with ECONNABORTED, or with EIO if it was being copied ([bugs.md](../bugs.md)).

**Fix** None is possible. A change to a name must be durable before its call succeeds (B1). So there is a moment at which it is committed and the kernel has no answer yet, and the mount can die then. Undoing it afterwards
would take back what others have seen, and snapshots may hold (B4). A second process that kept the device could finish the call, but can die in the same moment. These errors mean that the outcome is unknown, and nothing confirmed is lost.

**Test** `TestACallThatFailsAsItsMountDiesHappensWhollyOrNotAtAll` pins the safe behaviour.

**What is left** A call that fails because its mount is killed may have taken effect. Look before you repeat it.

**Attack** A second reader agrees with the argument: the commit and the answer are two steps on two machines, and the kernel chooses the error.
