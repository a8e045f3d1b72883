# `fsck` could run a meta out of memory

**State** Fixed.

**Kind** Hangs and crashes.

**Seen** By extrapolation. An audit of 50,000 versions held 4.2 MB, or 83 bytes for each. Two billion objects in 16 shards would take 10 GB on each shard's leader, and the collector lets that double.

**Cause** A version's count must equal the number of records that name it, and the two lie in different orders. The audit kept every name in a map.

**Fix** That of [the refused work](../refused-work.md), without its move to the followers (`records/audit_versions.go`). Each version is hashed into one of 65,536 sums, which take 512 KiB.
Only the versions of at most 100 wrong sums are compared one by one, which is a 655th of them and fills the report. Sorting through files would write gigabytes to the disk that saves sync.

An audit still holds the shard's snapshots, a bounded cache of the tree, and a number and a flag for each of the shard's directories. Forgetting those would make a deep tree cost a climb for each.
The command itself holds four replica groups at a time, and each copy that it suspects. An audit is still one call, for which `fsck` waits ten minutes. We have not tried whether a shard of the studio's size fits in that.

**Test** `TestAnAuditDoesNotHoldEveryVersionInMemory` and `TestAnAuditNamesEachWrongCount` in `internal/meta/shard/records`.

**Cost** A shard with a wrong count has its objects and counts read twice. Several wrong counts in one sum hide each other with a chance of about 2^-47; a single one always shows. Of more than 100, each audit lists other ones.

**Attack** A second reader compared it with the old check, by reading alone, and found nothing. Both passes read one frozen state and hash the same keys, and a name without a count or a count without a name leaves a sum wrong.
The chance of 2^-47 is for counts that are off by little. Two in one sum that are both off by a great power of two cancel more easily.
