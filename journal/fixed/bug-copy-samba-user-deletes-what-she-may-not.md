# Through Samba, a user deleted others' files from sticky and read-only directories

**State** Fixed.

**Kind** Security.

**Found by** An independent tester of copies and gateways (a model).

**Seen** Two files of root's had mode 664 and her group. The mount refused her `rm`, and the gateway deleted both.

**Cause** The module `acl_xattr` in the shipped configuration. With it Samba goes by Windows' rule, in which a file's own rights allow its deletion, and then acts as root.

**Fix** The module is gone. Samba now acts as the user, so the mount decides.

**Test** `TestSamba` tries to delete, rename, replace and change the permissions of such files. It failed without the fix.

**Cost** What a POSIX ACL cannot say of a Windows ACL, such as an entry that denies, is no longer kept or obeyed. The farm never obeyed it. Operators must change their own copy of the configuration.

**Its tester** found that the module had also done the inheriting: without it, Samba's own modes narrowed a folder's default ACL. `inherit permissions` mends that, and `TestSamba` checks it.
