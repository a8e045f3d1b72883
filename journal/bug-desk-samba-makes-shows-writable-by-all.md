# What a workstation makes in a new show is writable by everybody

**State** Open.

**Found by** An independent tester of the clients and connectors (a model). ced2b657's configuration is right.

**Seen** A folder at the top of a share got mode 1777, as did all below it, and their files 766.

**Cause** [Another fix](bug-copy-samba-user-deletes-what-she-may-not.md) has added `inherit permissions`, and the top of a new file system has mode 1777.

**What failed** `inherit acls` in its place. With masks of 0755, a default ACL loses its right to write. With 0775, a group that may only read a folder can overwrite what is put there, as that fix's tester (a model) found.
That is worse, so it was undone. The modes had looked like ced2b657's, but there they were an ACL's mask.

**Test** The reproducer of this name is marked.
