# `link` and `setxattr` are judged by the mode from before another mount's `chmod`

**State** Fixed.

**Found by** an independent tester of the promises (a model), at ebf2288e.

**Seen** A user could hard-link a file that another mount had made setuid, and set attributes on a directory that it had made sticky. After the opposite `chmod` both calls gave EPERM. It needed no race.

**Cause** The kernel tests those bits before the check that asks the mount, and it discards a lookup's answer that has a new mode. Only a new owner was handed over at once.

**Fix** A lookup hands those bits over too (`testedBits`). A call by descriptor has no lookup, so the mount applies both rules again to the latest mode (`internal/mount/judged_again.go`).
The kernel's own false refusal of such a call ends with the next poll, which now sees modes.

**Cost** A link by a user other than root, to a setuid file or to what is no regular file, takes one more read. A glance has a new field. Root is left to the kernel, so one without `CAP_FOWNER` passes by descriptor until that poll.

**Test** `TestWhatTheKernelTestsBeforeItAsks`, by path and by descriptor. It fails without the fix.
