package shard

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// The shard knows the lengths of the versions that only backups name. But those of a patched file share
// blocks, with each other and with the live file. So the leader asks the stores what those versions really take.

const (
	// A count is followed by a rest that is countRest times as long, and at least minCountRest.
	countRest, minCountRest = 100, 2 * time.Second
	countPage               = 256
	countLimit              = 10 * time.Second
)

// backupCount is the outcome of one count.
type backupCount struct {
	lengths uint64 // What the shard's own sum was.
	stored  uint64 // What only those versions take, one copy counted.
}

// backupBytes corrects the shard's sum by the last count, and asks for another.
func (l *leader) backupBytes(lengths uint64) uint64 {
	l.backupsAsked.Store(true)
	switch last := l.backupCount.Load(); {
	case last == nil:
		return lengths
	case last.lengths == lengths:
		return last.stored
	default:
		return uint64(float64(last.stored) / float64(last.lengths) * float64(lengths))
	}
}

func (l *leader) keepCountingBackups() {
	for rest := minCountRest; wire.Sleep(l.ctx, rest) == nil; {
		var lengths uint64
		l.group.View(func(state pebble.Reader) { lengths = l.machine.records.Read(state).BackupBytes() })
		began := time.Now()
		if lengths == 0 {
			l.backupCount.Store(nil)
		} else if last := l.backupCount.Load(); l.backupsAsked.Swap(false) || last == nil || last.lengths != lengths {
			if stored, err := l.countBackups(); err == nil { // After a failure the last count stands.
				l.backupCount.Store(&backupCount{lengths, stored})
			}
		}
		rest = max(minCountRest, countRest*time.Since(began))
	}
}

// countBackups asks one member of each group.
func (l *leader) countBackups() (stored uint64, _ error) {
	var after *pb.Version
	var tally *blockTally
	for {
		page, cluster, err := l.backupOnlyPage(after)
		if err != nil || len(page) == 0 {
			return stored, err
		}
		if group := page[0].Group; group != after.GetGroup() {
			members := cluster.Group(group).GetMembers()
			up := slices.IndexFunc(members, func(id uint32) bool { return !cluster.Store(id).GetDown() })
			if up < 0 {
				return 0, wire.Unavailable("no store of group %d is up", group)
			}
			tally = &blockTally{store: cluster.Store(members[up]), seen: map[uint64]uint32{}}
		}
		bytes, err := tally.add(l.ctx, l.router.Node, page)
		if err != nil {
			return 0, err
		}
		stored, after = stored+bytes, page[len(page)-1]
	}
}

// backupOnlyPage returns the next versions that only backups name, all of one group.
func (l *leader) backupOnlyPage(after *pb.Version) (page []*pb.Version, cluster *placement.Map, _ error) {
	var r records.Reader
	var frozen *kv.State
	l.group.View(func(state pebble.Reader) {
		cluster = l.machine.cluster
		r, frozen = l.machine.records.Read(state).FreezeSnapshot(realm.Live)
	})
	for version := range r.BackupOnly(after) {
		if len(page) == countPage || len(page) > 0 && version.Group != page[0].Group {
			break
		}
		page = append(page, version)
	}
	return page, cluster, l.thaw(frozen)
}

// blockTally finds the blocks of one store that only some versions use.
type blockTally struct {
	store *pb.Store
	seen  map[uint64]uint32 // How many users of each shared block have been added.
}

// add returns the bytes of the blocks whose last users are among the versions.
func (t *blockTally) add(ctx context.Context, node *wire.Node, versions []*pb.Version) (bytes uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, countLimit)
	defer cancel()
	reply, err := wire.Measure.Call(ctx, node, t.store.Address, &pb.MeasureRequest{Store: t.store.Id, Versions: versions, Blocks: true})
	for _, size := range reply.GetSizes() {
		bytes += uint64(size.Own)
		for _, block := range size.Shared {
			if t.seen[block.Id]++; t.seen[block.Id] >= block.Users {
				bytes += uint64(block.Length)
				delete(t.seen, block.Id)
			}
		}
	}
	return bytes, err
}
