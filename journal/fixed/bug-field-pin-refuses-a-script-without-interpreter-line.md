# `realmfs pin` refused a script that does not begin with `#!`

**State** Fixed.

**Found by** A trial with real programs (a model).

**Seen** Exit status 126, also with a byte order mark before `#!`. `env`, `nice` and shells run both, so a working job failed once the wrapper was put in front.

**Fix** After ENOEXEC the file is given to `/bin/sh`, as `execvp` does.

**Test** `TestMounts/pin-users`.
