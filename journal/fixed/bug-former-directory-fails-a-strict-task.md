# A strict task that ran bash failed for its shell's former directory

**State** Fixed.

**Found by** a second reader (a model), while comparing commands inside tasks and outside.

**Seen** After `cd /farm/show; cd /farm/other/shot`, `realmfs pin --strict --live . -- bash -c true` exited with 125: the task "was refused" `/farm/show`.

**Cause** bash checks that an inherited `OLDPWD` is a directory.

**Fix** `realmfs pin` unsets that variable.

**Test** `TestAStrictTaskIsNotFailedByItsShellsFormerDirectory`.
