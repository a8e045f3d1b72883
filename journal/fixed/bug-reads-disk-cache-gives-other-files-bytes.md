# After a cluster was restored from a cold backup, `--cache-dir` gave one file another's bytes

**State** Fixed.

**Seen** Without TLS, six of six new files read as files of the lost time.

**Cause** A version's name was its session and number. A restored timeline gives out the same sessions again, and no era begins.

**Fix** The writer puts 64 random bits in each version's name, where the digest goes. With TLS the digest covers them. So a name has one meaning
whatever becomes of the history, in every cache and store.

**Test** `TestACacheOnDiskTellsApartTheHistoriesOfARestoredCluster` in `internal/lab/sim/backup_test.go`; it fails without the fix. The reproducer says "right".

**Cost** Nine more bytes in each record and message that names a version, without TLS. No format changes. Versions that earlier releases wrote keep their names.

**Attack** A second reader followed a version's name through forwarding, the stores' index, the shards' records and both caches. Each either has the random bits, or
leaves them out on both sides. Nothing was found.
