package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// At level 3, half a take is saved, and the rest is touched. At level 4, one frame is saved three times, one twice and one once.
const takesAcrossTheRaise = `
cd "$0/mnt/0"
mkdir touched whole counted copy
save() { for frame in "${@:2}"; do head -c 900 /dev/urandom >"$1/smoke.$frame.bgeo"; sleep 0.01; done; }
verdict() {
	for _ in {1..100}; do # Word of the last close takes a moment.
		name=look-$((++looks))
		mkdir "$1/.snap/$name"
		said=$(realmfs snapshot frames "$1" "$name" --range 1-3 --trust '*.bgeo' --since "$since" --json 2>&1) || true
		[[ $said == *'still being'* || $said == *'"unfinished"'* ]] || break
	done
	[[ $said == *"\"verdict\": \"$2\""* ]] || { echo "$1 is not $2: $said"; return 1; }
}
save touched 1 2 3
save whole 1 2 3
sleep 1
since=$(date --iso-8601=seconds)
sleep 0.01
save touched 1 2
touch touched/smoke.3.bgeo
save whole 1 2 3
verdict touched mixed
verdict whole complete
until realmfs upgrade finish --dir "$0"; do ((++tries < 100)); sleep 0.3; done
verdict whole complete
verdict touched mixed
realmfs sync "touched/.snap/$name" copy
verdict copy mixed
save counted 1 2 3 1 2 1
mkdir counted/.snap/half
`

// The data is that of level 3, whose mounts the cluster still admits. Its ports need a network namespace.
func TestHalfATakeShowsAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	const inside = "REALMFS_TEST_UPGRADED"
	if dir := os.Getenv(inside); dir != "" {
		checkCountsForOldMounts(t, dir)
		return
	}
	labtest.NeedFUSE(t)
	for _, tool := range []string{"ip", "unshare", "xz"} {
		labtest.NeedTool(t, tool)
	}
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root is sure to get a network namespace")
	}
	dir := labtest.Dir(t)
	labtest.Adopt(t, dir)
	self, err := os.Executable()
	check(t, err)
	script := `ip link set lo up; tar -C "$0" -xf testdata/releases/bd3f0ca6.tar.xz
		trap 'cd /; realmfs down --dir "$0"' EXIT
		realmfs up --dir "$0" --detach` + takesAcrossTheRaise + `"$@"`
	cmd := exec.CommandContext(t.Context(), "unshare", "--net", "bash", "-euc", "looks=0 tries=0; "+script, dir, self, "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), inside+"="+dir, "PATH="+filepath.Dir(labtest.Binary(t))+":"+os.Getenv("PATH"))
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// checkCountsForOldMounts asks as a mount of level 3 does, and reads only the fields that it knows.
func checkCountsForOldMounts(t *testing.T, dir string) {
	ctx := t.Context()
	cluster, err := local.Open(dir)
	check(t, err)
	network, err := cluster.Network()
	check(t, err)
	router, err := wire.Discover(ctx, wire.NewNode(network), cluster.MetaAddresses())
	check(t, err)
	info, err := os.Stat(cluster.MountPath(0) + "/counted")
	check(t, err)
	shot := info.Sys().(*syscall.Stat_t).Ino
	shard := realm.Ino(shot).Shard()
	header := &pb.Header{Shard: uint32(shard)}
	snapshots, err := wire.Snapshots.Ask(ctx, router, shard, &pb.SnapshotsRequest{Header: header, Dir: shot})
	check(t, err)
	half := snapshots.Snapshots[len(snapshots.Snapshots)-1].Sequence

	answers := map[string][]*pb.Inode{}
	listed, err := wire.List.Ask(ctx, router, shard, &pb.ListRequest{Header: header, Dir: shot, Snapshot: half, Inodes: true})
	check(t, err)
	subtree, err := wire.Subtree.Ask(ctx, router, shard, &pb.SubtreeRequest{Header: header, Snapshot: half, Inos: []uint64{shot}, Entries: 100})
	check(t, err)
	answers["List"], answers["Subtree"] = listed.Inodes, subtree.Listings[0].Inodes
	for _, entry := range listed.Entries {
		found, err := wire.Lookup.Ask(ctx, router, shard, &pb.LookupRequest{Header: header, Place: &pb.Place{Dir: shot, Name: entry.Name}})
		check(t, err)
		stat, err := wire.Stat.Ask(ctx, router, shard, &pb.StatRequest{Header: header, Ino: entry.Ino})
		check(t, err)
		answers["Lookup"], answers["Stat"] = append(answers["Lookup"], found.Inode), append(answers["Stat"], stat.Inode)
	}
	for call, frames := range answers {
		if len(frames) != 3 || frames[2].Rewrites+frames[2].Removals != 0 || frames[0].Rewrites == frames[1].Rewrites {
			t.Fatalf("%s: the counts are even: %v", call, frames)
		}
		// That level passes a frame which seems to have replaced a cut one, or to have been written before the rest.
		for _, frame := range frames[:2] {
			if frame.Rewrites == 0 || frame.ReplacedSize < frame.Size || frame.WrittenIndex <= frames[2].WrittenIndex || wire.DisplacedByCounts(frame) != frame.Displaced {
				t.Errorf("%s: the counts do not show that it was written again: %v", call, frame)
			}
		}
	}
}
