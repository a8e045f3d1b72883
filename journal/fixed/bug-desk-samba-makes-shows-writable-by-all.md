# What a workstation makes in a new show is writable by everybody

**State** Fixed, for a gateway that is mounted as its guide says.

**Found by** An independent tester of the clients and connectors (a model). ced2b657's configuration is right.

**Seen** A folder at the top of a share got mode 1777, as did all below it, and their files 766.

**Cause** [Another fix](../fixed/bug-copy-samba-user-deletes-what-she-may-not.md) has added `inherit permissions`, and the top of a new file system has mode 1777.

**What failed** `inherit acls` in its place. With masks of 0755, a default ACL loses its right to write. With 0775, a group that may only read a folder can overwrite what is put there, as that fix's tester (a model) found.
That is worse, so it was undone. The modes had looked like ced2b657's, but there they were an ACL's mask.

**Fix** The shipped configuration refuses connections while everybody may write the shared directory, and the guide closes it.

**The rest** was filed as a limit, since Samba does the same on ext4: in a folder below that somebody has opened to all, it passed that on. But the configuration is ours.
No setting of Samba 4.17 does all that is needed. We measured what a file gets from each:

| Setting | In a folder of mode 1777 | Of mode 2775 | With a default ACL that lets a group write |
|---|---|---|---|
| `inherit permissions` | **766** | 764 | That group may write |
| `inherit acls` | 744 | **744** | **It may only read** |
| Both | **766** | 764 | **It may only read** |

So the gateway's mount does it. With the option `gateway` it takes that bit out of each mode and ACL that it is given. A umask is not enough, since Samba then copies the folder's ACL and mode onto what it has made.
The option is off elsewhere, since `chmod` must do as it is told.

**What is left** A gateway whose mount lacks the option is as before. We found no cheap way for Samba to ask a mount for its options, so the share does not refuse such a mount.

**Cost** Windows can no longer let everybody write a file: that part of the change is left out.

**Test** `TestSamba`.
