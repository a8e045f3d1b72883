# Which known weaknesses break a promise

**Problem** [The security page](../docs/security.md#what-is-not-defended) and this journal listed weaknesses as limits. Nobody had set them against [the promises](../docs/promises.md).
One developer (a model) did that, by the words of each row. No second reader has checked it yet.

## They follow from what is trusted

| Weakness | Why no row is broken |
|---|---|
| A stolen server, disk or backup gives away the secret. A revoked server can deceive a new client. | T1 and T2 are about a render client. Servers are trusted. |
| Without TLS everybody is an administrator. | T12 promises only loopback, unless `--insecure`. |
| Owners, modes, times and the audit's user are the client's word. | A mount vouches for its users. T11 is about the line's being there. |

## They break a row

| Weakness | Row | State |
|---|---|---|
| A forced recovery undoes a revocation. | T13 | [Fixed](fixed/bug-recovery-forgets-a-revocation-until-a-store-joins.md) |
| A site cache gives false bytes. | A5, C1 | Fixed: mounts check a store's signature. |
| A supervisor passes others' holds, floods the audit, or uses up all rollbacks. | S31, T11 | Fixed: [holds](fixed/bug-supervisor-releases-any-hold.md), [audit](fixed/bug-supervisor-floods-the-audit.md), [rollbacks](fixed/bug-one-supervisor-uses-up-all-rollbacks.md) |
| A root without `CAP_FOWNER` passes for a former owner. | S46 | [Fixed](fixed/bug-unseen-root-passes-for-the-former-owner.md) |
| Lists and diffs are not charged by their time. | T5 | [Fixed](fixed/bug-lists-and-diffs-are-not-charged.md) |
| `du --snapshots` counts the hidden past of what was moved in. | D5, T2 | [Fixed](fixed/bug-du-counts-a-hidden-past.md) |
| An ACL's mask is taken for the group's rights, or an ACL is made up. | S55 | [Partly fixed](limits/bug-removed-acl-shows-in-a-container.md) |
| A permit covers what a truncation has cut off. | T2 | [Open](fixed/bug-permit-shows-what-was-cut-off.md) |
| A machine with hundreds of addresses stalls those that share its credential. | T4, T5 | [Partly fixed](bug-security-one-machine-fences-its-credential.md) |
| A machine keeps its credential's stuck mounts out of the list. | O8 | [Partly fixed](fixed/bug-stuck-client-is-not-listed.md) |
| One search climbs through any number of directories. | T8 | [Open](bug-one-search-is-never-split.md) |
| The guard on rolling back a moved-in tree knows no moves from before it existed. | T20 | Those that a recovery has lost are [covered](fixed/bug-recovery-forgets-that-a-tree-was-moved-in.md). Known by reading only. No record of those moves is left. Taking every directory for moved in would refuse owners' ordinary rollbacks, and was not built. |

## They break none

| Weakness | Why |
|---|---|
| A client that claims a slow link keeps a file for 30 minutes, and longer while a store is down. | S13 allows both. It stays [listed](bug-claimed-slow-link-keeps-a-lease.md), since the link need not be slow. |
| A permit never expires. | It gives only a version that the client could read while it was inside, and could have kept. |
| A node that is cut off serves a revoked credential. | T13's two seconds need a link. A meta that is cut off from its crew answers nothing, and a store gives only versions for which the holder has permits. |
| Only 16,384 credentials can be revoked. | The next is refused, and no confirmed one is undone. |
| A render client fills the disks, reserves space, or uses up a quota, or its credential's sessions and open files. | T4 is about the memory of other credentials. S41 to S43 are about mounts. The others get a true ENOSPC or wait (S25). |
| A directory's owner rolls back what others did below it. | V7 gives the owner that right, and the undo keeps all of it (S34). |
| A limited client learns the attributes, quotas and snapshots of the directories above it, and some inode numbers. | They are on its own path, and apply to it. It gets no entry or contents from outside. |
| A user sees the names and sizes of an ancestor's snapshots, and `du` counts what she cannot read. | S27 promises those names. The sizes are sums of space, which D1 and D2 promise in full, as `df` and a quota give them. T10 is about the entries of snapshots, diffs, clones and lists, and no sum names one. But a sum does tell how much a closed directory holds. |
| `.snap` and `pin` lead past a covering mount. `mount --snapshot` drops the modes above it. A `chmod` changes no older snapshot. | A covering mount is no mode, and a bind passes it on ext4 too. Whoever mounts has the credential. S29 promises a snapshot's own modes. |
| A reader delays a change by 0.5 s, and the freeing of space by 90 s. | S12 allows the first. For the second it claims to have the files open, which keeps them (S17). |
| A stranger's flood delays new connections by up to 10 s. | Calls wait (S18), for less than a fence takes. |
| A client lengthens the line of crowded reads, saves up a burst by cancelling, or keeps answers on a shard's disk. | Each has a bound, and saves do not stand in that line. None was measured. |
| A user keeps her credential's rollbacks busy, makes a short name ambiguous, or with eight others takes all schedules. | The others wait, or get a true error (S65). |
| A user claims all blocks of ports. | `up` fails at once and says why. Any user can listen on all ports too. |

## Measured

These had been known only by reading. Each is one run on four busy cores, and breaks no row.

| Weakness | Result |
|---|---|
| A step of 256 files with 32,000 links each | In a unit test, applying it took 1.0 s of CPU with the links in one directory, and 1.8 s with them in 4,000. That is a bound (T8), and the caller's budget pays for it. No quota or subtree was set. |
| A user maps many files | With 500 mapped for writing, root's `mkdir` on that mount took 380 ms instead of 4. The last release took 660. S60 demands that look at the mappings, and Y9 does not cover it. A user who made and mapped 2,000 in turn had not finished after 150 s. |
| The estimate of a diff's memory | 10,500 new names raised the mount's peak by 22 MiB, about as estimated. The bound now heeds a cgroup's limit. |
| Two old reproducers timed out while they made hard links | No regression: 4,000 links to one file took 45 s, and 75 s in the last release. 2,000 nested directories took 30 s and 26 s, and 200 links at their bottom 8 s and 5 s. |

## The leads of a tester of the guards of access

| Lead | Outcome |
|---|---|
| Root's pin shows a user an ancestor's snapshot that denies her. A view passes `noexec`. | Fixed with [two](fixed/bug-access-pin-passes-a-closed-live-directory.md) other [bugs](fixed/bug-access-pin-writes-to-a-read-only-volume.md). |
| Tasks fill a mount's memory. | [Fixed](fixed/bug-one-users-tasks-fill-a-mount.md) |
| A user takes the directory of the session files. | [Fixed](fixed/bug-user-takes-the-directory-of-session-files.md) |
| `sync` gives a planted file setuid. | [Fixed](fixed/bug-sync-gives-a-planted-file-setuid.md) |
| A swapped link misleads `warm`. | By reading, gone: it walks a pin through an open directory. |
| `snapshot delete` prints escapes. | By reading, gone: it quotes the directory. |
