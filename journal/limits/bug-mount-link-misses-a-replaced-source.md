# `link` said that its source was missing, when that had only been replaced

**State** A limit.

**Kind** Wrong answers.

**Seen** Every time, if the link waited behind a write while another mount replaced a source that was still open somewhere.

**Cause** The kernel looks the source up, and then asks for a link to that inode. The shard refuses one that has no name left.

**Fix** The mount answers ESTALE, so the kernel walks again and links the replacement. It does that only once, so a second refusal is ENOENT, which is also right for a removed file that was named by its descriptor.

The rest cannot be mended in a mount. If the kernel already knows that the inode has no name, as after this mount's own rename, it gives ENOENT without asking, as it does on a local disk. And linking whatever has the name now would
skip the kernel's check of `fs.protected_hardlinks`, and take the wrong file for a caller who gave a descriptor, since the request does not say which she did.

A loop of `link` beside a loop of `rename` gave ENOENT in 541 of 83,091 calls on ext4, and in 44 of 98,246 on tmpfs. That is `vfs_link` refusing an inode whose count is 0, before it calls any file system.
A mount could hide that count from its own rename only by failing the rename. After another mount's, it could only by giving `fstat` a false count, since the kernel's check of permissions makes the same request.
Giving the replaced file a name again would be a wrong answer of its own: others may have seen the new source while the link was still missing. So no fix is left.

**Test** `TestALinkWhoseSourceIsReplacedFindsTheReplacement`, which fails without the fix. `TestALinkFindsASourceThatIsReplacedAllTheTime` is expected to fail.

**Cost** A second try for a link whose source has really gone.

**Limit** `link` can give ENOENT, and make nothing, if its source is replaced during the call by the same mount, as on ext4, or twice by others. Try again.

**Attack** A second reader only read it. If the second walk finds no source, the note of the first try stays, and that thread's next link to the same name gets no second try. It then gives the ENOENT that it gave before the fix.
Another reader agrees that no whole fix is left, but not with one of the reasons. The kernel could be kept at a higher count while `fstat` gets the true one, by the discarded answer that `revealMtime` uses.
That would take a notification for each `stat`, and discard the answers that lower a size. And it would only move the refusal to the shard, where two replacements still use up the one second try. It was not built.

**Since then** It was run on ext4 again: ENOENT in 24,049 of 102,624 calls. `TestALinkBesideReplacementsMakesAWholeFileOrNothing` has replaced the marked test.
