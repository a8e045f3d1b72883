# Lending a directory's attributes to the kernel

## The problem

A warm task made 16,320 requests of the kernel, at about 22 µs each, and 7,640 of them asked for attributes. Each step of a path was a lookup, and then a request for
what that lookup had just given, since the kernel may keep no attributes of a live directory. With leases, those requests alone took longer than the aim allows for the whole task.

[A timeout had been tried](one-round-trip.md#what-lost), and was wrong: `fstat`, `stat(".")` and `..` use a directory's attributes with no lookup, and a pause stretches any timeout.

## Options

| Option | Verdict |
|---|---|
| Take the attributes back at the thread's next request | A call can end at the lookup, and the machine can be paused before the mount sees that. |
| Have them valid for permissions, and not for `stat` | The kernel can tell the two apart, but no answer or notification sets that. |
| One node for passing and one for holding | They share a dentry. Changing its node takes a working directory's path away, and drops mounts. |
| Answer the steps while the round trip is under way, and wait at the open | A path can leave the mount by `..` or by a mount point, with no further request. |
| **Lend them only for a directory that nobody can hold** | Chosen. |

## Why it is exact

All uses that come with no lookup start from something that outlives a call: a descriptor, a working directory, a root or a mount. From there `..` reaches every directory above.
So a directory is marked as held, with all above it, and its loan is invalidated, before any answer that could give such a thing:

- an `OPENDIR`;
- a lookup by any call but a `stat`, an `access`, an `execve`, a read of a link or of extended attributes, or an open without `O_PATH`. An unseen or 32-bit call holds too.

Calls that move or remove a directory are among those, and so are the mount's guides. So a held directory never comes to lie below one that is not.
The mark ends only when the kernel forgets the node. A release is no proof, since `open("/proc/self/fd/3", O_PATH)` copies a descriptor without any request. After a remount all inherited nodes count as held.

Every use of lent attributes thus follows a lookup in the same call. If that finds other attributes than the last one did, it invalidates first, which also voids older answers that are still on their way.
Whatever else the second request was good for keeps it: an ACL, a change of permissions, a task's view or strictness, and the check after a recovery.
The timeout of a second is arbitrary. It is long so that tests fail for certain where a mark is missing.

## What it gains

Requests of the kernel, on a default mount. The round trips stay the same. By itself this took a warm task [from 2.9 to 2.4 times](cheaper-round-trips.md#where-a-task-stands) MooseFS's time.

| | Before | After |
|---|--:|--:|
| The reads of a task | 16,320 | 10,070 |
| `bench --scenario tasks`, the first task | about 16,350 | 10,095 |
| Its later tasks, once the first has listed a directory of the job | about 16,350 | 12,360 |
| Python's imports of 144 modules | 5,328 | 4,733 |
| `git status` of 270 files | 4,568 | 4,358 |
| `find` in 1,358 entries | 6,377 | 5,965 |
| `ls -l` of 126 files | 2,669 | 2,660 |

**It helps programs that go by path through directories which nobody lists,** as a loader or a renderer does. `ls`, `find`, `git` and Python open every directory that they use, and
what they gain above is gone once they have been everywhere. One listing marks all directories above it, so the gain falls as a machine is used.

## What could follow

- From Linux 6.18 on the mount can have the kernel forget unused nodes, from the leaves up. That would end the marks of directories that were only listed, but it spares one in which a name was missed.
- A file that nobody has opened could be lent its attributes too, which is one request of three in `find` and `git status`. Its size has [rules of its own](page-cache.md).
- A caller who does not own a directory still costs a request for its ACL at each step. The kernel drops ACLs at every lookup, so we see no way round that.
