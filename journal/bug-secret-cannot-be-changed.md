# The cluster's secret cannot be changed

**State** Open.

**Known issue** Way in, by intent: A stolen server, disk or backup gives away the cluster's secret, which cannot be changed.

**Found by** An independent reader (a model), who compared the manual and the journal with the list of known issues.

See [weaknesses](weaknesses-and-promises.md) and [backups](backups.md).

**Test** None yet.
