# Asking about a hidden caller

A mount in its own pid namespace gets the thread id 0 with each request. Five of its decisions need more: a lost lock's holders, root's capabilities, a supplementary group,
`getxattr` against a check, and a call in a removed directory. Each used to guess.

| Option | Verdict |
|---|---|
| Refuse to mount there | Mounts in containers are promised. |
| Always take the safe side | One daemon's lost lock would stop the whole mount, even after a reset. It is what remains without `--host-proc`. |
| Take the safe side if any thread that waits for FUSE would need it | [A bystander had a true root refused](fixed/bug-unseen-root-passes-for-the-former-owner.md). |
| Answer once all the threads that could be the caller agree | Chosen (`internal/mount/caller/suspects.go`). |

The caller has the request's user and group, and stays in one system call until it is answered. So a thread is ruled out if it has other ids, sleeps elsewhere, computes, or shows another call.
If the rest still disagree after 2 s, the answer is unknown. That takes a stalled call of the same user and group.

Each question reads a file for every thread of the host, so none is asked on the usual paths.
