# What a workstation makes in a new show is writable by everybody

**State** A limit. It is fixed for the top of a share.

**Found by** An independent tester of the clients and connectors (a model). ced2b657's configuration is right.

**Seen** A folder at the top of a share got mode 1777, as did all below it, and their files 766.

**Cause** [Another fix](../fixed/bug-copy-samba-user-deletes-what-she-may-not.md) has added `inherit permissions`, and the top of a new file system has mode 1777.

**What failed** `inherit acls` in its place. With masks of 0755, a default ACL loses its right to write. With 0775, a group that may only read a folder can overwrite what is put there, as that fix's tester (a model) found.
That is worse, so it was undone. The modes had looked like ced2b657's, but there they were an ACL's mask.

**Fix** The shipped configuration refuses connections while everybody may write the shared directory, and the guide closes it.

**Why the rest is a limit** In a folder below that somebody has opened to all, Samba still passes that on. It chooses the mode itself, so it does the same on ext4, and with `inherit permissions` it ignores its masks.

**Test** `TestSamba`.

**Second reader** A model agrees. With the shipped configuration on ext4, a folder and a file that were put into a folder of mode 1777 got 1777 and 766 too.
