# A killed writer's file is finished if others write too

**State** Fixed.

**Found by** An independent tester of the check (a model), whose finds were first mended in part. Its script was lost, so these are the ways that the developer (a model) found again, and may not be the same.

**Seen** Half a trusted cache was safe after `{ crash; echo end; } >FILE`, after a later append or patch, and if the killed process was not the last to write, or had only started the writer.

**Cause** Any change cleared the mark, and a handle knew only its opener and its last writer.

**Fix** A handle knows all its writers and the processes between them and the opener. From level 3, a handle that only goes on writing keeps the mark, and a picture or cache loses it only by a truncation or a whole overwrite. [Some deaths cannot be seen yet](../bug-unseen-death-leaves-a-finished-file.md).

**Test** killed-writer.sh in internal/lab/e2e/mounts.

**Cost** A copy that is resumed by appending, with no truncation at its end, needs `truncate -s +0`.
