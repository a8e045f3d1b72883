# What a take may trust

## The problem

A declaration is a file in the shot, so that snapshots, rollbacks and copies carry it. Its author can edit it, and root's `pin` acted on it.
An independent tester (a model) got root that way, twice, and read pins that were closed to her, twice.
While mending those we found three more by reading, and each then showed on a real mount:

- A pin stood in for any directory with the same parent. So her own shot could be shown at `/farm/software`.
- Once a closed directory had been cleared and opened, a take's pin still showed what it had held.
- An input in a named snapshot could be replaced by a link to any other directory of that snapshot.

## Links

A task must see `software/current` as it was, after the link has been switched. Nothing in the live tree then shows what it was.

| Option | Why not |
|---|---|
| Accept a link only if one of the take's pins has it | `software/current` lies above its input, so the usual case would fail. |
| Pin the link's directory too | That keeps all of `/farm` for a week, for a link at its top. |
| Accept one whose target lies beside it | `/farm/software` may be a link, and her shot lies beside that. |
| Accept one if the author could have made it | Artists submit, and cannot write in `software`. The mount does not know her groups either. |
| Have the timeline keep a digest of the declaration | She can send any digest, unless the mount checks all that the file says. Copies have no such record. |
| **Have the mount look at each link when the take begins, and the timeline keep a digest of each** | Chosen. |

A link that is still live needs no record, so most tasks ask nothing more, and most copies go on.
Without a record, as at level 4, a switched link counts only if the file's owner is root, the caller or the live link's owner. Root may have begun a take for her, though, and she can move root's file
to another of her shots, where its relative paths mean something else. So a new declaration has the inode of each link's directory. A fix by root would make her links root's, so it checks them first.

## Closed directories

The shards keep no old state of what lies above a pin. So the mount reads those directories when the take begins, and the timeline keeps the permissions of each that kept somebody out.
The mount takes a pin only from an open `PinInput`, or from the take that is being fixed, whose permissions it passes on.

A kept permission is waived if a directory on the caller's present way has the very same. Without that, a container whose volume lies below a closed directory could run no take,
and root's tasks would each need a view of their own, with nothing cached, in every show that has mode 750.

Each 512 bytes of all this count as one input against the credential's 32,768, unless the take has more inputs than that. So the timeline's memory stays bounded.

## What is still trusted

An edited declaration can name a snapshot's directory that its author cannot reach. The task's own user must then reach it, as under a plain `pin`, so it gives her no more than a job with that path in it.
Two users who may write in one shot can run tasks of each other's takes, as before.

## Measured

On 4 cores of a busy machine, with one cluster on loopback. These are means in ms, of two alternating runs before and two after.

| | Before | After |
|---|---|---|
| `take begin`, one input behind a link | 53, 58 | 60, 64 |
| `take begin`, 32 inputs | 163, 174 | 204, 181 |
| A strict task with a warm pin | 31, 37 | 31, 29 |
| A strict task with a new pin | 42, 44 | 45, 43 |
| A take's task | 56, 52 | 52, 50 |
