# A task that read in its renamed live directory unmounted what others had there

**State** Fixed.

**Found by** An independent tester of the connectors (a model). It was in no release.

**Seen** After `mv render v1` and one `ls` by the task, a tmpfs below `v1` was gone for everybody, and others' open files said "(deleted)".

**Cause** A task [shares the real directory's names](bug-task-directory-lock-excludes-nobody.md). The mount answered its lookup with ESTALE, upon which the kernel drops the name.

**Fix** The task is refused one request earlier, when the kernel asks for the directory's attributes.

**Test** `TestATaskInARenamedLiveDirectoryTakesNoNameFromOthers`.

**Cost** A `stat` of the moved directory itself, by a path, now fails the task too.
By reading, one of a name in it that also has `AT_EMPTY_PATH` is taken for an `fstat`, and is answered.
