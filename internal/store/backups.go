package store

import (
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/durable"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A backup of the metadata is restored when nothing but the stores is left. So every store
// notes which backups still have their file data, and a restore refuses the others.

// backupsFile holds that list:
//
//	| CRC-32 of the rest (4) | pb.Backups |
const backupsFile = stampFile + ".backups"

// ReadNote returns what wire.StoreNote would, from the directory of a store that need not
// be running. The cluster is 0 if the directory is empty or missing.
func ReadNote(disk vfs.FS, path string) (*pb.StoreNote, error) {
	d := &directory{fs: disk, path: path}
	err := d.readStamp()
	return &pb.StoreNote{Cluster: d.stamp.Cluster, Backups: d.backups()}, err
}

// backups returns nil if the file is missing or damaged. The other stores have the list too.
func (d *directory) backups() *pb.Backups {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, backupsFile))
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(io.LimitReader(file, wire.MaxMessage))
	list := &pb.Backups{}
	if len(data) < 4 || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]) || proto.Unmarshal(data[4:], list) != nil {
		return nil
	}
	return list
}

// noteBackups leaves the list alone while a recovery awaits an operator. The store deletes
// nothing then, so the backups that it had noted can still be restored.
func (s *store) noteBackups(dir *directory, list *pb.Backups) {
	if list.GetPosition() <= s.backups || s.keeping.Load() {
		return
	}
	data, err := proto.Marshal(list)
	if err == nil {
		err = durable.WriteFile(dir.fs, dir.path, backupsFile, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)), data...))
	}
	if err != nil {
		s.log.Debug("could not note the list of backups", "error", err) // The next report tries again.
		return
	}
	s.backups = list.Position
}

// dropForgottenShards drops a group's versions of the shards that were added in a history
// which has been lost. No shard is left to release them. The store learnt the roster as it
// joined this era, so a shard that it does not know cannot name a version of an earlier one.
func (s *store) dropForgottenShards(group uint32) error {
	if s.era == 0 {
		return nil
	}
	for after := (engine.ID{Group: group, Shard: s.router.Cluster().Shards + 1}); ; {
		page, err := s.engine.List(after, engine.LastOf(group), wire.MaxVersionsPerPage)
		if err != nil || len(page) == 0 {
			return err
		}
		var forgotten []engine.ID
		for _, held := range page {
			if held.Session < s.era {
				forgotten = append(forgotten, held.ID)
			}
		}
		if err := s.drop(forgotten); err != nil {
			return err
		}
		after = page[len(page)-1].ID
	}
}
