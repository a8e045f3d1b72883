# Without TLS, a new mount could join another cluster that had taken a meta's address

**State** A limit. It is fixed for every mount but the first at a mount point.

**Known issue** Wrong answer, by several faults: Without TLS or `--cluster`, a first mount joins whichever cluster works at its addresses.

**Kind** Wrong answers.

**Breaks** B12.

**Seen** In the simulation. One meta of three was dead, and another cluster's meta had its address and answered first. A newcomer took that cluster for its own, so a mount would show its tree and save into it. A store that starts would exit, since its disk is not of that cluster.

The first fix left more open than it admitted. A leftover meta of an earlier cluster on the same addresses won even against two live metas of the right one, with the same results. `status` described whichever cluster came first in `--metas`.

**Cause** `Discover` took the first answer. After the first fix it took the first whose roster had most of the addresses, which a leftover's has.

**Fix** A cluster is taken at once only if most of the given addresses have answered for it. Otherwise all answers are awaited, for 2 s at most. They must agree, or only one cluster's roster must have most of the addresses.
If not, the start fails, and names two addresses (`internal/wire/discover.go`). A round that the caller's time limit cut short counts for nothing. `status` describes the cluster for which most have answered.

A node that knows its cluster takes no other. It waits for its own, and fails only if others have half of the addresses or more. A store knows from its disk. A mount can be told, with `--cluster ID` or `cluster=ID`, and `status` shows the id.

A mount that is not told still believes a stranger that is the only one to answer. No rule can help it: its arguments and all that it hears are those of a mount of that other cluster, whose other first metas have been removed,
and whose mounts must still start from their old lines in fstab. The id cannot be required, since `realmfs mount` must keep working as it is.

**Test** In `internal/lab/sim/discover_test.go`: `TestANewMountJoinsNoOtherClusterThatAnswersFirst`, `TestANewMountJoinsNoEarlierClusterThatHadTheSameAddresses`, `TestAStoreStartsBesideAMetaOfAnEarlierCluster`,
`TestAMountThatIsToldItsClusterJoinsNoOther` and `TestStatusDescribesTheClusterThatHasMostOfTheMetas`. Each was seen to fail without its fix.

**Cost** A mount that is not told its cluster, or a command, starts up to 2 s later if half or more of its addresses do not answer, and one of those is silent. A store whose metas are of another cluster, and mostly down, waits where it used to object and exit. No format changes.

**Attack** A second reader found the leftover meta. A third read its fix for one and two addresses, a minority up, and every caller's time limit, and found no wrong choice. Commands allow 4 s of silence, which is enough.
The cost has one more side: with half of the addresses silent, `--connect-timeout` of 2 s or less always runs out. A mount from fstab, whose first try has 1 s, is mounted all the same, and connects at its second.

**Last fix** "No rule can help it", above, was wrong. A cluster whose first metas were removed can remember them, and a stranger cannot. The roster now keeps the last 256 removed addresses.
A cluster is taken only if most of the given addresses answer for it, or are or were on its roster. Otherwise the mount waits, and says which addresses that cluster does not know. `status` says the same, and is not healthy.
The roster is replicated whole, so old log entries apply as before. Earlier releases kept no removed addresses, so a list of which half or more were removed back then must be corrected.
`TestANewMountJoinsNoOtherClusterWhileItsOwnMetasAreDown` has lost its mark. `TestAMountStartsFromTheAddressesOfRemovedMetas` fails if the roster forgets.

**A leftover that alone answers** was still believed, and the node then stayed with a cluster that could not serve it. Now a mount, a site cache or a new store takes a minority's word only if that cluster's timeline answers (`DiscoverWorking`).
Otherwise it asks all addresses again, within 10 s. Commands still take a minority's word, since `status` and a forced recovery need that.
`TestANewMountJoinsNoLeftoverThatAloneAnswers` has lost its mark. It now calls what a mount calls, and also demands that the right cluster is joined once it answers.

**Why no fix seems to exist** Take two machines that have never mounted anything, and run the same command without TLS or `--cluster`. The operator of one means the cluster that now works at those addresses, and the other the one that is away.
Both programs have the same arguments, files and answers, so they do the same, and the first must mount. Remembering a cluster for each mount point cannot help with a first mount.
For later ones the same holds between an operator who has rebuilt her cluster and one who has not. `--cluster ID` and TLS each supply the missing fact.

**A second reader** (a model) accepted the proof only for a first mount. A later one could remember the cluster's id, and refuse another until `--cluster` is given.

**The mount point now remembers** (`internal/mount/lastcluster`). A mount without a credential saves its cluster's id and its addresses. The next one that shares any of those addresses acts as if `--cluster` had been given.
Its refusal names both clusters, and says to give `--cluster` once. The mounts of `realmfs up` remember nothing, since it has started their servers itself. So wiping its directory needs no further step.

| Place for the record | Why, or why not |
|---|---|
| Beside the session's file, in `/dev/shm` | It would be forgotten at a reboot, which precedes most new mounts. |
| An extended attribute of the mount point | It would go with the directory, which is right. But an automounter's directories can have none. |
| `/var/lib/realmfs-clusters`, or a user's `~/.local/state/realmfs/clusters` | Chosen. It costs one small file for each mount point, and two syncs in each start without TLS. |

`TestAMountPointTakesNoOtherClusterAtTheSameAddressesUntilItIsTold` in `internal/lab/e2e` replaces the marked test, which played a first mount.

**The limit** A first mount has no record, and neither has one whose container starts with fresh files each time. One that cannot write its record says so. Each needs `--cluster` or TLS.

**Second reader** A model agrees. A mount without a record has the arguments, and hears the answers, of one that is meant for that other cluster. An error would have to refuse every first mount.
