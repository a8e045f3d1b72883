package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A backup of the metadata is restored when nothing but the stores is left. So every store keeps
// a note of what no backup can know: which backups have expired, which credentials are revoked, and the format levels.

const (
	// noteFile holds a pb.StoreNote, and then its checksum. A store that has nothing to note has none.
	noteFile = stampFile + ".note"
	// serveNoteAfter is how long a store that starts waits for a meta node, before it listens for a restore.
	serveNoteAfter = 5 * time.Second
)

// ReadNote returns what wire.StoreNote would, from the directory of a store that need not
// be running. The cluster is 0 if the directory is empty or missing.
func ReadNote(disk vfs.FS, path string) (*pb.StoreNote, error) {
	d := &directory{fs: disk, path: path}
	if err := d.readStamp(); err != nil {
		return nil, err
	}
	return d.readNote(d.stamp.Cluster)
}

// readNote fails if the file is damaged, since an empty note would say that nothing is revoked.
func (d *directory) readNote(cluster uint64) (*pb.StoreNote, error) {
	note := &pb.StoreNote{}
	err := d.readMessage(noteFile, note)
	if note.Cluster != cluster {
		note = &pb.StoreNote{Cluster: cluster}
	}
	return note, err
}

func (d *directory) serveNote(node *wire.Node) {
	cluster := d.stamp.Cluster
	wire.StoreNote.Handle(node, func(context.Context, *pb.Empty) (*pb.StoreNote, error) { return d.readNote(cluster) })
}

// serveOnlyNote is for a store that cannot start, because every meta node may be lost.
func (d *directory) serveOnlyNote(ctx context.Context, config Config) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	node := wire.NewNode(config.Network)
	d.serveNote(node)
	var serving sync.WaitGroup
	serving.Go(func() {
		if wire.Sleep(ctx, serveNoteAfter) != nil {
			return
		}
		node.Consult(config.Metas)
		stop, err := config.Network.Listen(config.Listen, func(ctx context.Context, request wire.Request) wire.Reply {
			if request.Method != wire.StoreNote.ID {
				return wire.Failed(wire.Unavailable("this store waits for a meta node to answer"))
			}
			return node.Serve(ctx, request)
		})
		if err == nil { // Otherwise the store fails, and says why, once a meta node answers.
			<-ctx.Done()
			stop()
		}
	})
	return func() { cancel(); serving.Wait() }
}

// loadNote also has the network refuse what was revoked, whatever the meta nodes know of that.
func (s *store) loadNote(network wire.Network, dir *directory) {
	var err error
	if s.note, err = dir.readNote(dir.stamp.Cluster); err != nil {
		s.note = nil // So updateNote replaces the file.
	}
	if network, ok := network.(wire.Revoker); ok {
		network.Revoke(s.note.GetRevoked())
	}
}

// checkLevel fails once an upgrade has left this program behind. The note tells even if the meta nodes have forgotten.
func (s *store) checkLevel() error {
	return max(roster.Level(s.router.Cluster()), level.OrTwo(s.note.GetLevels().GetServers())).Check()
}

// updateNote comes before the store acts on anything else in a reply of the timeline. While a recovery is pending
// it notes no expiry: nothing is deleted then, so those backups can still be restored.
func (s *store) updateNote(dir *directory, backups *pb.Backups, recovery *pb.Recovery) {
	latest := s.router.Cluster()
	note := &pb.StoreNote{
		Cluster: s.note.GetCluster(), Backups: s.note.GetBackups(), RosterVersion: s.note.GetRosterVersion(),
		Revoked: roster.JoinRevoked(s.note.GetRevoked(), latest.Revoked), Levels: roster.JoinLevels(s.note.GetLevels(), latest.Levels),
	}
	if latest.RestoredFrom != 0 {
		note.RosterVersion = max(note.RosterVersion, latest.Version)
	}
	if backups == nil { // The timeline may have gone back to before the first.
		backups = &pb.Backups{Position: recovery.GetEra()}
	}
	if recovery.GetPending() {
		note.Backups = withNewest(note.Backups, backups)
	} else if backups.GetPosition() > note.Backups.GetPosition() {
		note.Backups = backups
	}
	if proto.Equal(note, s.note) {
		return
	}
	note.Cluster = latest.Id
	if err := dir.writeMessage(noteFile, note); err != nil {
		s.log.Debug("could not note the backups and the revoked credentials", "error", err) // The next report tries again.
		return
	}
	s.note = note
}

// withNewest adds the timeline's newest backup to a noted list, in place of any that was added so before.
// The list keeps its position, so it shows no more backups as expired than it did.
func withNewest(noted, latest *pb.Backups) *pb.Backups {
	kept := latest.GetKept()
	if len(kept) == 0 || kept[len(kept)-1].Position <= noted.GetPosition() {
		return noted
	}
	older := slices.DeleteFunc(slices.Clone(noted.GetKept()), func(backup *pb.Backup) bool { return backup.Position > noted.Position })
	return &pb.Backups{Position: noted.GetPosition(), Kept: append(older, kept[len(kept)-1])}
}
