# One rule for strict tasks

## The problem

A strict task failed for a list of refusals, each noted where it arose. An independent tester (a model) found six that the list lacked, and each made a take safe without its textures.

## The rule

The device shows the file system each answer before the kernel gets it. Any error fails all the caller's strict tasks, but for the exceptions in `mount/failed_calls.go`.

| Where else | Why not |
|---|---|
| In `request.status` | Many handlers return an errno without it, and the next one would too. |
| In the task's seccomp listener | It would see the kernel's own refusals too, but costs up to 100 µs a call, and root's tasks have none. |

Writes count as well: a frame that a quota has cut is no better than a missing texture. A change that permissions forbid does not, since Python tries to save its byte code everywhere, and the kernel refuses most of those unseen anyway.
A program that repeats a call after EIO and then succeeds still fails its task, as it did before. The mount cannot tell that it was the same call.

Four things are no error at the answer, and keep their own checks: what the kernel refuses by a mode, a made-up directory's refusal of a name that may not exist, a pinned `.snap`, and a file that was being written.

## ESTALE

The mount answers ESTALE to make the kernel walk a path again, so the first is no failure. We first meant to forget it at the thread's next success. But the second walk's own steps succeed, so a second ESTALE would have looked like a first.
Now the mount remembers the system call and its arguments, until an answer that ends a call. A second ESTALE for the same call fails the task. The kernel tries some calls more than twice, so this errs towards failing.

Three strict tasks at a time read, listed and renamed in a directory in which another mount replaced their file every few milliseconds. In 12 tasks of 200 rounds none failed, and no program saw an error.

## Further binds

| Option | Why not |
|---|---|
| Fail a task at the mount when it opens a live file outside its live directories | The mount's names of a file can be long out of date, and an input can lie inside a live directory. |
| Show the same pins at every bind | It is kinder, but each bind needs a layout of its own, and its path may differ between machines, so that one job would see two things. |
| Cover each bind with a view of the first mount point's task | The mount could not tell which paths exist there, and a search along `PATH` would fail the task. |
| **Begin a task at each bind, with nothing named** | Chosen. It is the code that covers any mount point. |

A bind that goes while the task runs, as another pod's volume does, uncovers nothing, so it does not stop the task. A second mount of the same cluster is another file system to the kernel, and stays as it is.

## Measured

20,000 calls of `stat` in a strict task, half of them for an absent name, took 5.3 and 4.9 s before, and 5.1 and 4.4 s after, on 4 cores of a busy machine. Without tasks, an answer costs two more atomic loads.
