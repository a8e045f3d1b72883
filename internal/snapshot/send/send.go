// Package send copies a tree, and adds to the copier what only realmfs allows. If the source
// is a snapshot and the destination is in realmfs too, it sends only what has changed since
// the last snapshot that was sent, and ends by taking the same snapshot there.
//
// The destination is reserved meanwhile, and what others have changed there before is refused, or kept in a
// snapshot. The destination's snapshots record their origins, and that is all the state there is. A
// send that was interrupted leaves the live tree different from the last such snapshot.
// The next one notices that, and compares the trees whole.
package send

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// These start the names of the snapshots that keep a destination's own changes.
const (
	KeptByMirror = "before-mirror-"
	KeptBySync   = "before-sync-"
)

// Result says what a send has done beside copying.
type Result struct {
	// Since is the earlier snapshot, if only the changes since then were looked at.
	Since string `json:"since,omitempty"`
	// Snapshot is the one that the destination now has.
	Snapshot string `json:"snapshot,omitempty"`
	// NotTaken is the one that it would have got, had it become equal to the source.
	NotTaken string `json:"not_taken,omitempty"`
	// Kept is the snapshot that has what the destination had of its own. It is set even with an error.
	Kept string `json:"kept,omitempty"`
	// KeptIn lists the directories that have that snapshot: the destination, or mounts of realmfs within it.
	KeptIn []string `json:"kept_in,omitempty"`
	// SetAside, likewise, is where directories have gone that had snapshots of their own, and that the source lacks.
	SetAside string `json:"set_aside,omitempty"`
}

// Send is one run.
type Send struct {
	*copier.Copier
	// Name, if set, is what the destination's snapshot is called, in place of the source's name.
	Name string
	// KeepAs starts the name of the snapshot that keeps the destination's own changes. Without it, they give ErrDiverged.
	KeepAs string
	// Persistent is for a caller that tries again. A failure leaves the destination reserved, and a kept snapshot always stays.
	Persistent bool
	// OnReserved, if set, is called once others are kept out, and OnReady before anything is copied, with Result.Kept.
	OnReserved func()
	OnReady    func(kept string)

	source, destination      string
	wasMissing               bool // Open has made the destination, unless this is a dry run.
	fromRealmfs, intoRealmfs bool

	// The rest is set only if a snapshot is being sent.
	liveDir  string          // The directory whose snapshot it is.
	snapshot client.Snapshot // As liveDir knows it.
	receiver *control.Receiver
	marker   client.Snapshot // This run's, while it has one.
	kept     client.Snapshot // If set, it has the destination's own changes,
	atRisk   []client.Change // which are these.
	aside    string          // See Result.SetAside.
}

// Open checks the two directories, and makes the destination if it is missing.
func Open(source, destination string, options copier.Options) (s *Send, err error) {
	if err := checkDestination(destination); err != nil {
		return nil, err
	}
	s, options.VolumeOf = &Send{source: source, destination: destination}, clusterOf
	s.wasMissing = isMissing(destination)
	if s.Copier, err = copier.Open(source, destination, options); err != nil {
		return nil, err
	}
	if err := s.examine(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// examine finds out which sides are in realmfs.
func (s *Send) examine() (err error) {
	if s.DryRun && s.wasMissing {
		return nil
	}
	if s.fromRealmfs, err = isMounted(s.source); err != nil {
		return err
	}
	s.ReadRecords, s.HasSnapshots = s.readRecords, hasOwnSnapshots
	if s.intoRealmfs, err = isMounted(s.destination); !s.intoRealmfs {
		return err
	}
	s.DestinationMarks, s.First, s.Rules = mountMarks{}, frames.TakesDir, []string{frames.RangeAttribute, frames.IgnoreAttribute}
	s.Ordered, s.Checksummed = true, true // The first is P2.
	if !s.fromRealmfs {
		return nil
	}
	s.NoReadAhead = syscall.O_DIRECT | syscall.O_RSYNC
	if err := s.findSnapshot(); err != nil {
		return err
	}
	return s.inheritRules()
}

// findSnapshot leaves s.snapshot unset unless the source is the top of one.
func (s *Send) findSnapshot() error {
	source, err := workdir.Resolve(s.source)
	snapDir, name := filepath.Dir(source), filepath.Base(source)
	if err != nil || filepath.Base(snapDir) != realm.SnapDir {
		return err
	}
	s.liveDir = filepath.Dir(snapDir)
	if s.snapshot, err = control.FindSnapshot(s.liveDir, name); err != nil {
		return fmt.Errorf("cannot look up snapshot %q: %w", name, err)
	} else if s.snapshot.Remains {
		return fmt.Errorf("a recovery has left only a part of snapshot %q: copy the directories in it that you need", name)
	}
	return nil
}

// Run takes no snapshot unless the destination has become equal to the source.
func (s *Send) Run(ctx context.Context) (result Result, err error) {
	if s.snapshot.Sequence == 0 {
		return s.copyPlainly(ctx)
	}
	history, err := ReadHistory(s.liveDir, s.destination)
	if err != nil {
		return result, err
	}
	name, origin := s.copyName(), s.snapshot.OriginOf(history.Source.dir)
	exists, err := s.hasCopy(history)
	if err != nil {
		return result, err
	}

	if s.receiver, err = control.OpenReceiver(s.destination); err != nil {
		return result, err
	}
	defer s.receiver.Close()
	if result.Since, err = s.transfer(ctx, history); err == nil {
		err = s.conclude(&result, history, name, origin, exists)
	}
	if !s.Persistent {
		s.dropKeptIfUnharmed()
		err = errors.Join(err, s.release())
	}
	result.Kept, result.SetAside = s.kept.Name, s.aside
	if result.Kept != "" {
		result.KeptIn = []string{s.destination}
	}
	return result, err
}

// tagsCopies needs a reservation. See wholeTag.
func (s *Send) tagsCopies() bool { return s.receiver.MountFloor >= level.Five }

func (s *Send) copyName() string { return cmp.Or(s.Name, s.snapshot.OwnName()) }

// hasCopy reports whether the destination has the snapshot already. It fails if another has the name.
func (s *Send) hasCopy(h History) (bool, error) {
	same := slices.IndexFunc(h.Destination.Snapshots, func(taken client.Snapshot) bool { return taken.Name == s.copyName() })
	if same >= 0 && h.Destination.identityOf(h.Destination.Snapshots[same]) != h.Source.identityOf(s.snapshot) {
		return false, fmt.Errorf("%s has another snapshot called %q; delete that one first", s.destination, s.copyName())
	}
	return same >= 0, nil
}

// transfer makes the live tree equal. It returns the earlier snapshot, if only the changes since then were looked at.
func (s *Send) transfer(ctx context.Context, history History) (since string, err error) {
	if err := s.reserve(history); err != nil {
		return "", err
	}
	if s.OnReady != nil {
		s.OnReady(s.kept.Name)
	}
	s.AwaitCloses, s.SetAside = true, sync.OnceValues(s.makeAside)
	if since, err = s.copyChanges(ctx, history); errors.Is(err, errNoShortcut) {
		err = s.Copy(ctx)
	}
	return since, err
}

// conclude takes the copy, unless that exists, or the transfer has had problems.
func (s *Send) conclude(result *Result, h History, name string, origin uint64, exists bool) error {
	if counts := s.Counts(); counts.Failed+counts.NotKept+counts.Extra > 0 {
		result.NotTaken = name
		return nil
	}
	if s.tagsCopies() {
		origin = origin&client.IdentityBits | wholeTag
	}
	if !exists {
		if _, err := s.replace(s.marker, name, client.SnapshotOptions{Origin: origin}); err != nil {
			return fmt.Errorf("all was copied, but snapshot %q could not be taken: %w", name, err)
		}
		s.marker = client.Snapshot{}
	}
	if result.Snapshot = name; s.Persistent && s.marker.Sequence != 0 {
		if changes, err := s.ownChanges(h); err != nil || len(changes) > 0 { // Files that were made again differ from the copy's.
			return s.giveUp()
		}
	}
	return s.release()
}
