# What a workstation made in a new show was writable by everybody

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model). It was in no release.

**Seen** A folder at the top of a share got mode 1777, as did all below it, and their files 766.

**Cause** [Another fix](bug-copy-samba-user-deletes-what-she-may-not.md) had added `inherit permissions`, and the top of a new file system has mode 1777.

**Fix** `inherit acls` with masks of 0775, which is what ced2b657's configuration gave in six kinds of folder. With Samba's own masks, a default ACL loses its right to write.

**Test** `TestSamba`. **Cost** None.
