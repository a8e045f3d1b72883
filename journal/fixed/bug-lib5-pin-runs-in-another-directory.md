# `pin` ran its command in another directory than its caller's

**State** Fixed.

**Found by** An independent tester of the clients (a model). ced2b657 does the same.

**Seen** 4 of 4. Another mount renamed a shell's working directory, and a new one took the name. A task that the shell started overwrote a frame in the new one, and exited with 0.

**Cause** `getcwd` gives the kernel's old name, and `pin` went by that, both for relative names and to enter the task's directory.

**Fix** `pin` refuses to start unless that path leads to its working directory. By reading, a replacement in the milliseconds between that check and the command's start would still be followed. Nobody has shown that.

**Test** `TestHowAPinnedTaskEnds`, "renamed".

**Cost** Two `stat` calls for each task that starts inside a mount, and two for each relative name.
