# In a container, `sync` gave an unmapped owner's file to nobody

**State** Fixed.

**Found by** An independent tester of the clients and connectors (a model).

**Seen** `100500:100600 6775` was exported as `65534:65534 6775`, with exit code 0 (I1, I4). ced2b657 does that too.

**Cause** Where the namespace maps 65534, a `chown` to it succeeds, and that counted as proof.

**Fix** That exception is gone. An id counts as kept only if it is known to be the same.

**Test** `sync-in-a-user-namespace.sh`, which failed before.

**Cost** In such a container, importing or exporting a file that does belong to nobody or nogroup is reported too, and its mode is narrowed.
