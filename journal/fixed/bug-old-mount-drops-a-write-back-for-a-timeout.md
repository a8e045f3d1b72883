# A mount of level 3 drops mapped writes when a wait for their file times out

**State** Fixed.

**Found by** [an independent check](../check-of-fences-and-backups.md) (a model), before any release had it.

**Seen** With servers whose patience was cut to 10 s, and mounts of bd3f0ca6. One mount kept a file beyond that. On the other, a program stored into its mapping while six others kept opening the file with `O_WRONLY`.
In two runs of three, `msync` and `close` gave ETIMEDOUT and the store was gone. Without the six, `msync` waited and the store was saved.

**Cause** A client makes one request for a lease, and all that wait share its answer. The shard spared only a request that a write-back had begun. A client of level 4 repeats a write-back that gets another's ETIMEDOUT, and one of level 3 drops it.

**Fix** A request says that it may time out, and those of level 3 never do. Such a mount waits for as long as the holder gets its writes in. Waiting for the mount floor would also do, but would keep the error from new mounts for weeks.

**Test** `TestAMountOfLevelThreeOutwaitsAClientOnAVerySlowLink` in `client`.
