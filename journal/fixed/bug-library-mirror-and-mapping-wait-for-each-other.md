# A mirror and a program that mapped a file of its destination waited for each other

**State** Fixed.

**Kind** Hang. Reservations caused it, and no release had it.

**Found by** An independent tester of the library and of fixes (a model).

**Seen** 3 of 3. The program was on the mirror's mount, and only read its mapping.

**Cause** Its page fault waited for the reservation's end with the page locked, and the mirror's write to that file waited for the page.

**Fix** On one mount, a file never has both a receiver's handle and another's that can be mapped: the later open gives EBUSY. The copier then replaces the file, and the program goes on with the old one. Failing the fault would have been a SIGBUS.

**Test** `TestOthersAtADestination`, "hold up no transfer by mapping a file".

**Cost** Such a file is sent whole.
