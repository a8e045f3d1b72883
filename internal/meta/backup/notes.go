package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// notesLimit outlasts the wait of a store that has just started, and finds no meta node.
const notesLimit = 10 * time.Second

// ErrNotNoted is why Create fails while most stores are away.
var ErrNotNoted = errors.New("more than half of the stores must note a backup")

// Notes holds what each store remembers, by its name. It is nil for one that has not told.
type Notes map[string]*pb.StoreNote

// mostAre reports whether more than half of the stores have a note that passes a test.
func (n Notes) mostAre(good func(*pb.StoreNote) bool) bool {
	count := 0
	for _, note := range n {
		if note != nil && good(note) {
			count++
		}
	}
	return 2*count > len(n)
}

// AskStores collects the notes of the stores at some addresses.
func AskStores(ctx context.Context, network wire.Network, stores []string) Notes {
	return askUntil(ctx, network, stores, Notes.mostHaveTold)
}

func (n Notes) mostHaveTold() bool { return n.mostAre(func(*pb.StoreNote) bool { return true }) }

// askUntil asks all the stores, again and again until the notes are enough or the time is up.
func askUntil(ctx context.Context, network wire.Network, stores []string, enough func(Notes) bool) Notes {
	ctx, cancel := context.WithTimeout(ctx, notesLimit)
	defer cancel()
	node, notes := wire.NewNode(network), Notes{}
	for backoff := (wire.Backoff{}); ; {
		round, done := context.WithTimeout(ctx, notesLimit/4)
		answers := make([]*pb.StoreNote, len(stores))
		var calls sync.WaitGroup
		for i, address := range stores {
			calls.Go(func() { answers[i], _ = wire.StoreNote.Call(round, node, address, &pb.Empty{}) })
		}
		calls.Wait()
		done()
		for i, address := range stores {
			notes[address] = cmp.Or(answers[i], notes[address])
		}
		if enough(notes) || backoff.Wait(ctx) != nil {
			return notes
		}
	}
}

func storesOf(status *pb.TimelineStatus) (addresses []string) {
	for _, store := range new(placement.Map).With(status.Map).Present() {
		addresses = append(addresses, store.Address)
	}
	return addresses
}

func timelineStatus(ctx context.Context, network wire.Network, metas []string) (*pb.TimelineStatus, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	return askTimeline(ctx, router, wire.TimelineStatus, &pb.Empty{})
}

// AwaitNoted returns nil once so many stores have the revocation of a credential on their disks that a restore must hear
// from one. It waits even if no backup is listed: one that has expired can be restored, and a forced recovery needs the stores too.
func AwaitNoted(ctx context.Context, network wire.Network, metas []string, serial uint64) error {
	return awaitNotes(ctx, network, metas, revokes(serial))
}

// AwaitLevels is AwaitNoted for the level and the mount floor.
func AwaitLevels(ctx context.Context, network wire.Network, metas []string, levels *pb.Levels) error {
	return awaitNotes(ctx, network, metas, func(note *pb.StoreNote) bool {
		return note != nil && roster.JoinLevels(note.Levels, levels) == note.Levels
	})
}

// awaitBackupNoted comes before a backup is complete. After a recovery only the stores know of it,
// and accepting that recovery would expire a backup of which they do not.
func awaitBackupNoted(ctx context.Context, network wire.Network, manifest *pb.BackupManifest) error {
	noted := func(note *pb.StoreNote) bool {
		return note.GetCluster() == manifest.Roster.Id && wire.KeptBackup(note.Backups, manifest.Backup.Position) != nil
	}
	enough := func(notes Notes) bool { return len(notes) == 0 || notes.mostAre(noted) }
	notes := askUntil(ctx, network, manifest.Stores, enough)
	if enough(notes) {
		return nil
	}
	unaware := slices.DeleteFunc(slices.Clone(manifest.Stores), func(address string) bool { return noted(notes[address]) })
	return fmt.Errorf("%w, but %d of %d have not within %v, such as %s: start those, or remove them if they are gone for good",
		ErrNotNoted, len(unaware), len(notes), notesLimit, strings.Join(unaware[:min(len(unaware), 5)], ", "))
}

func revokes(serial uint64) func(*pb.StoreNote) bool {
	return func(note *pb.StoreNote) bool { return slices.Contains(note.GetRevoked(), serial) }
}

func awaitNotes(ctx context.Context, network wire.Network, metas []string, noted func(*pb.StoreNote) bool) error {
	status, err := timelineStatus(ctx, network, metas)
	if err != nil || len(storesOf(status)) == 0 {
		return err
	}
	stores := oldestFirst(status.Map.GetStores())
	safe := func(notes Notes) bool { return notes.meetEveryRestore(stores, noted) }
	notes := askUntil(ctx, network, stores, safe)
	if safe(notes) {
		return nil
	}
	unaware := slices.DeleteFunc(stores, func(address string) bool { return noted(notes[address]) })
	return fmt.Errorf("too few of the stores, or of the oldest ones, have noted it within %v (the oldest that have not: %s; 'realmfs stores remove' drops those that are gone for good)",
		notesLimit, strings.Join(unaware[:min(len(unaware), 5)], ", "))
}

// oldestFirst returns the addresses of the present stores, in the order in which each first had a store.
func oldestFirst(stores []*pb.Store) (addresses []string) {
	present := map[string]bool{}
	for _, store := range stores {
		present[store.Address] = present[store.Address] || !store.Removed
	}
	for _, store := range slices.SortedFunc(slices.Values(stores), func(a, b *pb.Store) int { return cmp.Compare(a.Id, b.Id) }) {
		if present[store.Address] {
			addresses, present[store.Address] = append(addresses, store.Address), false
		}
	}
	return addresses
}

// meetEveryRestore reports whether any restore would find a note that passes a test. One asks most of the present stores, or of
// its backup's. What is left of those is the oldest so many, and there were at least three.
func (n Notes) meetEveryRestore(oldestFirst []string, noted func(*pb.StoreNote) bool) bool {
	unaware := 0
	for i, address := range oldestFirst {
		if !noted(n[address]) {
			unaware++
		}
		if 2*unaware > max(i+1, 3) {
			return false
		}
	}
	return n.mostAre(noted)
}

// joined returns every revocation that some store of a cluster knows of, and the highest levels.
func (n Notes) joined(cluster uint64) *pb.StoreNote {
	all := &pb.StoreNote{}
	for _, note := range n {
		if note.GetCluster() == cluster {
			all.Revoked, all.Levels = roster.JoinRevoked(all.Revoked, note.Revoked), roster.JoinLevels(all.Levels, note.Levels)
		}
	}
	return all
}

// AnyRestorable reports whether the cluster may have a backup. Only the stores know of those
// that a recovery has dropped from the list, or that the timeline has forgotten.
func AnyRestorable(ctx context.Context, network wire.Network, metas []string) (bool, error) {
	status, err := timelineStatus(ctx, network, metas)
	if err != nil {
		return false, err
	}
	notes := AskStores(ctx, network, storesOf(status))
	anyList := false // An earlier release could make a first backup that no store noted.
	for _, note := range notes {
		if len(note.GetBackups().GetKept()) > 0 { // One that is noted as incomplete may have been completed just after.
			return true, nil
		}
		anyList = anyList || note.GetBackups() != nil
	}
	return len(notes) > 0 && !notes.mostHaveTold() || !anyList && status.Backups.GetPosition() != 0, nil
}
