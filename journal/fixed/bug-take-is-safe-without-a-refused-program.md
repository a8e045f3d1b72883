# A take is safe though its tasks could not run a program

**State** Fixed.

**Seen** A strict task exited with 0 after the mode 0744 had refused it a program. If its script went on without that, as without an optional denoiser, the take was safe. That broke N13.

**Found by** An [independent check](../check-of-the-last-fixes.md) (a model).

**Cause** [The mount's check](bug-take-is-safe-without-an-unreadable-texture.md) passed every file that the caller could read.

**Fix** A file that anybody may run also takes that permission, unless the caller is seen to be neither in `execve` nor in `access` with `X_OK`.

**Wrong choice** The first fix counted only the calls that it saw, to spare the textures that Windows has saved as 0744. So N13 stayed broken on a mount that cannot see calls, and for 32-bit programs.

**Cost** A mount that cannot see calls can fail a strict task for a use of another user's texture of mode 0744. That is rare in a pinned directory, where the kernel seldom asks for attributes unless it is about to refuse. The message names the file.
To tell programs by their first bytes would miss a script without `#!`, and would read data for a `stat`.
A file that nobody may run is not counted, since no user gets another answer.

**Test** `TestATakeIsNotSafeWithoutAnUnreadableTexture`, the same `OnAnUntracedMount`, and `TestNoRunOfAProgramIsMissed`.
