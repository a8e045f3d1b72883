# After a gateway's fence, Samba never answers a write that was under way, nor a flush

**State** Open.

**Known issue** Hang or false error, by one fault: After a gateway's fence, Samba never answers a write or a flush that was under way.

What follows is its finder's report. Its lines of code are those of the commit at which it was found.

**Harm** Hang. The workstation's save waits until its own timeout, and gets no word of the loss from the server.

**Promise** G2: after a gateway's fence, files that were open for writing give errors.

**Needs** One ordinary fault: the gateway is fenced while a write waits, as any does while its link is down. Or a program flushes a file that was open at the fence.

**Seen** 2 of 2 runs, for both requests (40 s), and in 3 more for the write (up to 100 s). The control has no fence (1 of 1 right).

**Cause** The mount is right: `strace` shows that smbd's worker gets EIO from `fsync`. Samba 4.17.12, the release that docs/workstations.md names, then sends nothing after its STATUS_PENDING.
It seems to lose the errno of a failed asynchronous `fsync`; its source was not read. deploy/samba/smb.conf:18-19 send every write that way.

**Fix** `aio write size = 0` in the share gets the write an error (tried once), but not the flush. A mount option that confirms each write by itself would let the gateway run with `strict sync = no`, so that smbd never calls `fsync`.

`smb2.py` is a small SMB client, since `smbclient` cannot keep a file open.

**Test** `internal/lab/e2e/reproducers/testdata/client2-samba-never-answers-a-write-that-a-fence-loses`, which is expected to fail.
