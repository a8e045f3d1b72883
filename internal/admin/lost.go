package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// locateAtOnce is how many versions one request asks about. Each request reads a whole shard.
const locateAtOnce = 1 << 16

// secondLookPatience is short, since the first look has already waited for copies that were on their way.
const secondLookPatience = time.Second

// ErrNoLongerLost is why GiveUp refuses a report that is out of date.
var ErrNoLongerLost = errors.New("nothing was given up, since some of those versions have been found meanwhile: run the command again")

// LostFile is a name under which bytes cannot be read. A file has one for each of its
// links, and one for each snapshot that holds those bytes.
type LostFile struct {
	Path     string      `json:"path"`               // From the root of the file system.
	Snapshot string      `json:"snapshot,omitempty"` // Empty for the live tree.
	Ranges   []LostRange `json:"ranges"`
	GivenUp  bool        `json:"given_up"` // All of the ranges have been.
}

// LostRange is a stretch of a LostFile.
type LostRange struct {
	Offset uint64 `json:"offset"`
	Length uint64 `json:"length"`
}

// explainLosses finds the files that use the lost versions, and the stores that may yet have them.
func (f *fsck) explainLosses(ctx context.Context) error {
	if f.report.Lost == 0 && f.report.GivenUp == 0 {
		return nil
	}
	view, err := f.look(ctx)
	if err != nil {
		return err
	}
	away := map[uint32]bool{}
	for _, v := range f.report.lost {
		for _, id := range placement.Holders(view.Group(v.group)) {
			if f.silent[id] {
				away[id] = true
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(away)) {
		f.report.Away = append(f.report.Away, f.stores[id])
		if !view.Store(id).GetOut() {
			f.report.expected = append(f.report.expected, f.stores[id])
		}
	}
	var uses []*pb.LocateReply_Use
	lost := byShard(f.report.lost)
	for shard := uint32(1); shard <= f.router.Cluster().Shards; shard++ {
		pages := slices.Collect(slices.Chunk(lost[shard], locateAtOnce))
		if len(pages) == 0 && f.givenUp[shard] {
			pages = append(pages, nil)
		}
		for _, page := range pages {
			found, err := f.locate(ctx, &pb.LocateRequest{Header: view.header(shard), Versions: page})
			if err != nil {
				return fmt.Errorf("finding the files of lost versions on shard %d: %w", shard, err)
			}
			uses = append(uses, found...)
		}
	}
	return f.nameUses(ctx, view, uses)
}

func byShard(versions []version) map[uint32][]*pb.Version {
	shards := map[uint32][]*pb.Version{}
	for _, v := range versions {
		shards[v.shard] = append(shards[v.shard], v.message())
	}
	return shards
}

func (f *fsck) locate(ctx context.Context, request *pb.LocateRequest) (uses []*pb.LocateReply_Use, _ error) {
	for {
		reply, err := scanShard(ctx, f.router, wire.Locate, request.Header, request)
		if err != nil {
			return nil, err
		}
		uses, request.After = append(uses, reply.Uses...), reply.Resume
		if len(reply.Resume) == 0 {
			return uses, nil
		}
	}
}

// nameUses fills in LostFiles. An inode knows its directories but not its names, so
// each of those directories is listed.
func (f *fsck) nameUses(ctx context.Context, view view, uses []*pb.LocateReply_Use) error {
	type place struct{ snapshot, dir uint64 }
	places := map[place]map[uint64][]*pb.LocateReply_Use{} // And then by inode.
	for _, use := range uses {
		at := place{use.Snapshot, use.Dir}
		if places[at] == nil {
			places[at] = map[uint64][]*pb.LocateReply_Use{}
		}
		places[at][use.Ino] = append(places[at][use.Ino], use)
	}
	for at, files := range places {
		shard := realm.Ino(at.dir).Shard()
		request := &pb.ListRequest{Header: view.header(uint32(shard)), Snapshot: at.snapshot, Dir: at.dir, Limit: 1000}
		for more := true; more; {
			page, err := ask(ctx, f.router, wire.List, shard, request)
			if wire.Is(err, pb.Failure_REFUSED) {
				break // The directory or the snapshot has been deleted meanwhile.
			} else if err != nil {
				return err
			}
			for _, entry := range page.Entries {
				if uses := files[entry.Ino]; uses != nil {
					f.report.LostFiles = append(f.report.LostFiles, lostFile(entry.Name, uses))
				}
				request.After = entry.Name
			}
			more = page.More
		}
	}
	slices.SortFunc(f.report.LostFiles, func(a, b LostFile) int { return cmp.Compare(a.Path, b.Path) })
	return nil
}

// lostFile joins the uses of one file in one directory.
func lostFile(name []byte, uses []*pb.LocateReply_Use) LostFile {
	file := LostFile{Path: path.Join(string(uses[0].DirPath), string(name)), Snapshot: string(uses[0].SnapshotName), GivenUp: true}
	slices.SortFunc(uses, func(a, b *pb.LocateReply_Use) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, use := range uses {
		file.GivenUp = file.GivenUp && use.GivenUp
		last := len(file.Ranges) - 1
		if last >= 0 && file.Ranges[last].Offset+file.Ranges[last].Length >= use.Offset {
			file.Ranges[last].Length = use.Offset + uint64(use.Length) - file.Ranges[last].Offset
		} else {
			file.Ranges = append(file.Ranges, LostRange{use.Offset, uint64(use.Length)})
		}
	}
	return file
}

// CanGiveUp says why it is too early to give up what the report found lost, if it is.
func (r *FsckReport) CanGiveUp() error {
	if len(r.expected) > 0 {
		return fmt.Errorf("%s may still have those versions: start what has stopped, or wait until the cluster has taken it out, "+
			"which a maintenance puts off: 'realmfs status' says how long that takes", Abridge(r.expected))
	}
	return nil
}

// GiveUp ends the waiting for the versions that a report found lost. Repair, draining
// and health no longer depend on them. Reads of them go on failing, until their files
// are deleted or written anew, or until a store of their group comes back with a copy.
// It looks again first, since an operator may have taken long to decide.
func GiveUp(ctx context.Context, network wire.Network, metas []string, report *FsckReport) error {
	if err := report.CanGiveUp(); err != nil {
		return err
	}
	router, err := connect(ctx, network, metas)
	if err != nil {
		return err
	}
	if err := checkStillLost(ctx, router, report.lost); err != nil {
		return err
	}
	for shard, versions := range byShard(report.lost) {
		for page := range slices.Chunk(versions, wire.MaxVersionsPerPage) {
			if _, err := ask(ctx, router, wire.GiveUp, realm.Shard(shard), &pb.LossRequest{Header: &pb.Header{Shard: shard}, Versions: page}); err != nil {
				return fmt.Errorf("giving up versions on shard %d: %w", shard, err)
			}
		}
	}
	return nil
}

// checkStillLost does not mind versions that have been deleted or given up meanwhile.
func checkStillLost(ctx context.Context, router *wire.Router, versions []version) error {
	f, err := findLost(ctx, router, secondLookPatience)
	if err != nil {
		return fmt.Errorf("nothing was given up, since the stores could not be checked again: %w", err)
	}
	changed := map[version][]uint32{}
	for _, v := range versions {
		changed[v] = nil
	}
	for _, v := range f.report.lost {
		delete(changed, v)
	}
	view, err := f.look(ctx)
	if err != nil {
		return err
	}
	verdicts, err := f.verdicts(ctx, view, changed)
	if slices.Contains(slices.Collect(maps.Values(verdicts)), pb.JudgeReply_NAMED) {
		return ErrNoLongerLost
	}
	return err
}

// findLost is the part of a quick Fsck that finds lost versions.
func findLost(ctx context.Context, router *wire.Router, patience time.Duration) (*fsck, error) {
	f, err := newFsck(ctx, router, true)
	if err != nil {
		return nil, err
	}
	f.onlyLost = true
	return f, f.checkCopies(ctx, patience)
}
