package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

const (
	groupsAtOnce = 2
	maxRest      = 100 * time.Millisecond
	// callLimit is how long one node gets to answer.
	callLimit = 5 * time.Second
	// groupLimit is how long a group gets, which may include elections and restarts.
	groupLimit = 30 * time.Second
	renewEvery = wire.BackupPatience / 10
	// syncEvery keeps the last sync of a large file short, in bytes.
	syncEvery = 4 << 20
)

// MaxKeep leaves room in the list for the next backup.
const MaxKeep = wire.MaxBackups - 1

// Options say where a backup goes.
type Options struct {
	Files vfs.FS
	To    string
	// Label tells people where that is, such as with the machine's name. The default is To.
	Label string
	// Keep is how many backups stay restorable, this one included: from 1 to MaxKeep.
	Keep int
}

// Report describes a backup that has been made.
type Report struct {
	Number  uint64    `json:"number"`
	Time    time.Time `json:"time"` // Of the cut.
	Path    string    `json:"path"`
	Bytes   uint64    `json:"bytes"`
	Expired []uint64  `json:"expired"` // The older backups that it supersedes.
}

type writer struct {
	Options
	router   *wire.Router
	manifest *pb.BackupManifest
	renewed  atomic.Int64 // When, in nanoseconds since 1970.
}

// Create writes a backup, reads it back, and then expires those that it supersedes. If it fails or is
// killed, the earlier ones stay as they were.
func Create(ctx context.Context, network wire.Network, metas []string, options Options) (*Report, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	w := &writer{Options: options, router: router}
	lock, err := w.claimDestination()
	if err != nil {
		return nil, err
	}
	defer w.leaveDestination(lock)
	status, err := w.begin(ctx)
	if err != nil {
		return nil, err
	}
	backup := w.manifest.Backup
	report := &Report{Number: backup.Position, Time: time.Unix(0, backup.Time).UTC(), Path: w.Files.PathJoin(w.To, nameOf(backup)), Expired: []uint64{}}
	partial := report.Path + partialSuffix
	err = w.write(ctx, partial)
	if err == nil {
		err = awaitBackupNoted(ctx, network, w.manifest)
	}
	if err != nil {
		w.abandon(ctx)
		return nil, errors.Join(err, w.Files.RemoveAll(partial))
	}
	kept, err := change(ctx, router, &pb.BackupRequest{What: &pb.BackupRequest_Complete{Complete: backup.Position}})
	if err != nil {
		w.abandon(ctx)
		return nil, err // The files stay, since the timeline may have taken them for complete.
	}
	if err := errors.Join(w.Files.Rename(partial, report.Path), durable.SyncDir(w.Files, w.To)); err != nil {
		return nil, err
	}
	for _, part := range w.manifest.Parts {
		report.Bytes += part.Bytes
	}
	if err := w.supersede(ctx, kept, report, status.Recovery.GetPending()); err != nil {
		return nil, fmt.Errorf("the backup in %s is complete, but older ones could not be cleared away: %w", report.Path, err)
	}
	return report, nil
}

// claimDestination keeps out a second writer, and the backups of a second cluster, among
// which "the newest" would mean nothing.
func (w *writer) claimDestination() (io.Closer, error) {
	if err := w.Files.MkdirAll(w.To, 0o700); err != nil {
		return nil, err
	}
	lock, err := w.Files.Lock(w.Files.PathJoin(w.To, lockFile))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is another backup being written there? %w", w.To, err)
	}
	entries, err := list(w.Files, w.To)
	for _, e := range entries {
		manifest, _ := readManifest(w.Files, e.path) // One that cannot be read is nobody's.
		if manifest != nil && manifest.Roster.Id != w.router.Cluster().Id {
			err = fmt.Errorf("%s is a backup of another cluster: give each cluster a directory of its own", e.path)
		}
	}
	if err := errors.Join(err, durable.SyncDir(w.Files, w.Files.PathDir(w.To))); err != nil {
		w.leaveDestination(lock)
		return nil, err
	}
	return lock, nil
}

// leaveDestination leaves nothing but backups behind. Should two writers get in because of
// that, the timeline still lets only one of them complete.
func (w *writer) leaveDestination(lock io.Closer) {
	_ = w.Files.Remove(w.Files.PathJoin(w.To, lockFile))
	_ = lock.Close()
}

// begin makes the cut, and fills in the manifest but for its parts.
func (w *writer) begin(ctx context.Context) (*pb.TimelineStatus, error) {
	status, err := askTimeline(ctx, w.router, wire.TimelineStatus, &pb.Empty{})
	if err != nil {
		return nil, err
	}
	request := &pb.BackupRequest_Begin{After: status.Backups.GetPosition(), Nonce: rand.Uint64() | 1, Destination: cmp.Or(w.Label, w.To)}
	kept, err := change(ctx, w.router, &pb.BackupRequest{What: &pb.BackupRequest_Begin_{Begin: request}})
	if err != nil {
		return nil, err
	}
	w.renewed.Store(time.Now().UnixNano())
	w.manifest = &pb.BackupManifest{Backup: wire.KeptBackup(kept, wire.IncompleteBackup(kept))}
	w.manifest.Stores = storesOf(status)
	return status, nil
}

func (w *writer) write(ctx context.Context, dir string) (err error) {
	m := w.manifest
	if m.Roster, err = askTimeline(ctx, w.router, wire.Roster, &pb.Empty{}); err != nil {
		return err
	}
	if m.Roster.Shards != m.Backup.Shards {
		return errors.New("a shard was added just as the backup began: try again")
	}
	w.router.Learn(m.Roster)
	if err := w.Files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	m.Parts = make([]*pb.BackupManifest_Part, m.Roster.Shards+1)
	parts, writing := errgroup.WithContext(ctx)
	parts.SetLimit(groupsAtOnce)
	for group := range realm.Shard(len(m.Parts)) {
		parts.Go(func() (err error) {
			m.Parts[group], err = w.writePart(writing, dir, group)
			return err
		})
	}
	if err := parts.Wait(); err != nil {
		return err
	}
	data, err := encodeManifest(m)
	if err != nil {
		return err
	}
	if err := errors.Join(durable.WriteFile(w.Files, dir, manifestFile, data), durable.SyncDir(w.Files, w.To)); err != nil {
		return err
	}
	if _, err := openOne(w.Files, dir, func() error { return w.renew(ctx) }); err != nil {
		return fmt.Errorf("reading the backup back: %w", err)
	}
	return nil
}

func (w *writer) writePart(ctx context.Context, dir string, group realm.Shard) (_ *pb.BackupManifest_Part, err error) {
	file, err := w.Files.Create(w.Files.PathJoin(dir, partName(group)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncEvery})
	defer func() { err = errors.Join(err, file.Close()) }()
	sum, buffer := sha256.New(), bufio.NewWriterSize(file, 1<<20)
	packer, _ := gzip.NewWriterLevel(io.MultiWriter(sum, buffer), gzip.BestSpeed) // The level is valid.
	source := w.newSource(ctx, group)
	for last := false; !last; {
		began := time.Now()
		page, err := source.next(ctx)
		if err != nil {
			return nil, err
		}
		if _, err := protodelim.MarshalTo(packer, page); err != nil {
			return nil, err
		}
		last = len(page.Resume) == 0
		// Resting as long as the page took makes a backup give way where the servers are busy.
		if err := wire.Sleep(ctx, min(time.Since(began), maxRest)); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(packer.Close(), buffer.Flush(), file.Sync()); err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &pb.BackupManifest_Part{Bytes: uint64(info.Size()), Sha256: sum.Sum(nil)}, nil
}

// source reads one group's cut from any member that has it.
type source struct {
	*writer
	request *pb.CutRequest
	members []string // The one to ask comes first.
}

// newSource puts the leader last, so that reading does not compete with commits.
func (w *writer) newSource(ctx context.Context, group realm.Shard) *source {
	call, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	_, _ = wire.Leader.Ask(call, w.router, group, &pb.Header{Shard: uint32(group)}) // Without a leader any order will do.
	members := roster.Addresses(roster.CrewOf(w.manifest.Roster, group))
	after := slices.Index(members, w.router.Leader(group)) + 1
	return &source{w, &pb.CutRequest{Group: uint32(group), Backup: w.manifest.Backup.Position}, slices.Concat(members[after:], members[:after])}
}

func (s *source) next(ctx context.Context) (*pb.CutPage, error) {
	var backoff wire.Backoff
	for deadline := time.Now().Add(groupLimit); ; {
		if err := s.renew(ctx); err != nil {
			return nil, err
		}
		page, err := s.ask(ctx, s.members[0], s.request)
		if err == nil {
			err = s.confirm(ctx, page)
		}
		if err == nil {
			s.request.Resume, page.Hash = page.Resume, nil
			return page, nil
		}
		if time.Now().After(deadline) {
			return nil, fmt.Errorf("no meta node gives the state of group %d, so the backup must be made again: %w", s.request.Group, err)
		}
		if err := backoff.Wait(ctx); err != nil {
			return nil, err
		}
		s.members = append(s.members[1:], s.members[0])
	}
}

func (s *source) ask(ctx context.Context, member string, request *pb.CutRequest) (*pb.CutPage, error) {
	call, cancel := wire.WithSilenceLimit(ctx, callLimit)
	defer cancel()
	return wire.ReadCut.Call(call, s.router.Node, member, request)
}

// confirm returns nil once a second member has the records of the first one's page. Bad memory can
// change a replica's without failing a checksum, and nobody may have compared them yet.
func (s *source) confirm(ctx context.Context, page *pb.CutPage) error {
	if len(s.members) == 1 || len(page.Hash) == 0 { // A release before level 3 gives no hash.
		return nil
	}
	request := &pb.CutRequest{Group: s.request.Group, Backup: s.request.Backup, Resume: s.request.Resume, Check: true, Until: page.Resume}
	for i := 1; i < len(s.members); i++ {
		if theirs, err := s.ask(ctx, s.members[i], request); err == nil && (len(theirs.Hash) == 0 || bytes.Equal(theirs.Hash, page.Hash)) {
			s.members[1], s.members[i] = s.members[i], s.members[1] // So a silent member is waited for only once.
			return nil
		}
	}
	return fmt.Errorf("no other meta node confirms the records of %s; if all are up, run 'realmfs fsck'", s.members[0])
}

// renew is called between pages, so a writer whose disk hangs does not hold space for ever.
func (w *writer) renew(ctx context.Context) error {
	if time.Since(time.Unix(0, w.renewed.Load())) < renewEvery {
		return nil
	}
	w.renewed.Store(time.Now().UnixNano())
	_, err := change(ctx, w.router, &pb.BackupRequest{What: &pb.BackupRequest_Renew{Renew: w.manifest.Backup.Position}})
	return err
}

// abandon frees the backup's space at once. If it fails, the timeline does so later.
func (w *writer) abandon(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callLimit)
	defer cancel()
	_, _ = change(ctx, w.router, &pb.BackupRequest{What: &pb.BackupRequest_Abandon{Abandon: w.manifest.Backup.Position}})
}

// supersede expires the oldest backups, and removes from the destination all that have
// expired. While a recovery awaits an operator those can still be restored, and stay.
func (w *writer) supersede(ctx context.Context, kept *pb.Backups, report *Report, recovering bool) (err error) {
	older := slices.DeleteFunc(slices.Clone(kept.Kept), func(backup *pb.Backup) bool { return backup.Position >= report.Number })
	for _, backup := range older[:max(0, len(older)-max(w.Keep-1, 0))] {
		if kept, err = change(ctx, w.router, &pb.BackupRequest{What: &pb.BackupRequest_Expire{Expire: backup.Position}}); err != nil {
			return err
		}
		report.Expired = append(report.Expired, backup.Position)
	}
	if recovering {
		return nil
	}
	entries, err := list(w.Files, w.To)
	for _, e := range entries {
		if e.position < report.Number && wire.BackupExpired(kept, e.position) {
			// The manifest goes first, so that a crash leaves nothing that looks whole.
			err = errors.Join(err, w.Files.RemoveAll(w.Files.PathJoin(e.path, manifestFile)), w.Files.RemoveAll(e.path))
		}
	}
	return err
}
