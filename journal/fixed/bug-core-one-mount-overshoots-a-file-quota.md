# One mount in one shot passed a quota on files

**State** Fixed.

**Found by** An independent tester of the core, by a recorded check (a model).

**Seen** 2 of 2. Eight processes of one mount made names in directories on several shards under `--files 50`, and ended with 51 to 53.

**Cause** A leader asked the others only before it refused. So two shards gave the last place away at once.

**Fix** Near a limit on files, a leader first claims the names in memory, and then asks all shards for their claims and usage. If another's claim would change its verdict, it withdraws and tries again, so a claim refuses nobody.
Having the client send one name at a time would have needed it to know each directory's quotas, and would have left several mounts inexact.

**Test** `TestThreadsOnSeveralShardsStopExactlyAtAQuotaOnNames` in client.

**Cost** It needs level 3. Each of a quota's last 1,040 names or so takes two more round trips to every shard. A shard that is away delays them once, by a second.
