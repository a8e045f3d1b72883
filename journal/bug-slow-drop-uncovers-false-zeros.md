# A write can uncover false zeros in a last page that takes over a second to drop

**State** Open.

**Found by** a developer (a model), by reading. It has been shown against the model of the kernel in `internal/mount/pagecache`, and not on a real mount.

**Needs** This mount has a file's last page, and another lengthens the file. Then a truncation or a cached write lengthens it here, and the drop of that page takes over 1 s, as when the mount is paused just then.
A mapping, a `sendfile` or a cached read gets zeros for the other mount's bytes, until the drop ends. By reading, so it can if a rise of the size waits over 100 ms for the end of a `setattr`.

**Cause** The change may itself be keeping the page locked, and nothing shows that. So [its wait ends by the clock](page-cache.md). Failing it then is too late, since it is in the log.

**What is left to try** Dropping the page before the change is logged, and failing the change if that takes too long. That would fail a sound write whenever the kernel has evicted the page and the write has locked a new one.

The same was once suspected of a `fallocate` during which another mount shortens the file again. By the code it is gone: that call now waits for its drop with no limit.

**Test** `TestACachedWriteUncoversNoPaddingHoweverLongItsDropTakes` is expected to fail.
