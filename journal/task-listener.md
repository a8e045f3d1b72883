# A listener for the calls that a task's namespaces get wrong

Two kinds of call never reach the mount, and went wrong in a pinned task: [ACLs in a user namespace](fixed/bug-client-pinned-task-cannot-copy-acls.md), and
[the lock of a directory that only one task has](fixed/bug-task-directory-lock-excludes-nobody.md). One seccomp listener now answers both (`internal/pin/listener`).
It also guards [the groups that no mount has mapped](fixed/bug-users-task-drops-a-files-group.md).

## The options

| Option | Verdict |
|---|---|
| Root's mount makes the mount namespace | Joining one takes `CAP_SYS_ADMIN` in the joiner's own user namespace. Nor can she enter a user namespace that root owns. |
| Root's mount maps all ids in her namespace | Its owner has every capability there, and could become anybody. |
| A setuid helper | A new way to privilege, and a plain copy of the program would still need another answer. |
| A filter with no listener | It sees neither an attribute's name, nor whether a descriptor is a directory's. |
| A listener that only refuses ACLs | After any error `cp` and `sed` set the mode alone, and `copy2` has a readable file by then. So it must narrow the file and kill. That takes the same walk of paths as setting the ACL, and would kill every `sed -i` below a default ACL. |
| A tracer | Its stops never give EINTR, but no debugger could attach, and every signal would pass through it. |
| A listener that passes ACLs on, and only refuses locks | Chosen. It has no rights but the user's, and guesses nothing. |

## What sank the earlier listeners

| Fault | Now |
|---|---|
| ENOSYS after `kill -9` of `realmfs pin` | It is a process in a session of its own, and ends with the filter's last user. If it dies first, the task is killed. |
| EINTR while waiting for a lock, and two holders | It takes no lock. The kernel does. |
| A nested task failed | It keeps no state. The caller's tables of mounts and of ids say all, so an inner task uses the outer one's listener. |
| It could be led to a live file behind a pinned path | It takes each step of a path itself, from the caller's root, among the caller's mounts. |
| Wrong guesses at an ACL's source | The program reads the true ids. |
| EINTR in 2 to 3 of 100 copies, under a timer of 100 Hz | In 4 to 10 of 20,000 calls. A signal counts only until the listener has received the call. [That stays listed.](bug-signal-interrupts-a-tasks-attribute-call.md) |
| `ls -l` of 3,000 files took 3.6 s | 0.16 s. The filter passes the calls whose size cannot be such an ACL's, and no path is walked for another attribute. |

## What it costs

Measured on four cores of a busy machine, with Linux 6.18 and a local disk. The calls are the means of one run of 20,000, and the rest are three runs.

| In a user's task | Before | Now |
|---|--:|--:|
| `flock` | 0.5 µs | 57 µs |
| `getxattr` of another attribute | 3 µs | 48 µs |
| Reading or setting an ACL | 1 µs, and 3 µs to be refused | 92 µs |
| `ls -l` of 3,000 files, with the task's start | 0.06 to 0.08 s | 0.16 s |
| A whole task that runs `true` | 46 to 56 ms | 34 to 36 ms |

The machine's load changed between the two columns: root's task, whose code did not change, went from 35 to 45 ms to 21 to 23. So the last row says only that a user's
task now takes 1.6 times as long as root's, and took 1.0 to 1.5 times. Root's task with directories of its own takes 30 ms. Any other task of root's has no filter and no listener.

A process can have only one listener. So a task that needs one does not start in a container that has its own, and none can be added inside it.
A user's task also does not start inside root's that has a listener, since root's would have to act with her rights. Each case says so.

Before Linux 5.19 a signal can end a call while the listener is writing its result. The listener notices that afterwards, and kills the program. No test reaches that.
No filter sees the calls that a program makes by `io_uring`. We know of none that sets ACLs so.
