package store

import (
	"context"
	"errors"
	"time"

	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
)

// A shard that has no record of a version, nor any longer of its writer's session, takes it for never
// committed. That is wrong if the shard's whole crew has started on disks from just before the commit,
// and nobody who knew of it is left. Such versions go to the trash, so that their bytes are still
// there if the right disks turn up.

const trimTrashEvery = time.Second

// trash is drop for versions that a shard merely does not know.
func (s *store) trash(ids []engine.ID) error { return s.letGo(ids, s.engine.Trash) }

// restore takes versions that a shard has named out of the trash.
func (s *store) restore(ids []engine.ID) {
	restored, _ := s.engine.Restore(ids) // An error has stopped the engine.
	if len(restored) > 0 {
		s.log.Warn("a shard names versions that were in the trash, so its metas may have run on old disks", "versions", len(restored))
	}
	for _, id := range restored {
		s.arrived(id)
	}
}

// trashLostShards deals with the versions of shards that were added after the backup that has been
// restored. No shard is left to judge them.
func (s *store) trashLostShards() error {
	for _, group := range s.heldGroups() {
		for after := (engine.ID{Group: group, Shard: s.router.Cluster().Shards + 1}); ; {
			page, err := s.engine.List(after, engine.LastOf(group), wire.MaxVersionsPerPage)
			var lost []engine.ID
			for _, held := range page {
				if after = held.ID; s.isOfLostShard(held.ID) {
					lost = append(lost, held.ID)
				}
			}
			if err := errors.Join(err, s.trash(lost)); err != nil {
				return err
			} else if len(page) == 0 {
				break
			}
		}
	}
	return nil
}

func (s *store) trashLoop(ctx context.Context) {
	for lostShards := s.router.Cluster().GetRestoredFrom() != 0; wire.Sleep(ctx, trimTrashEvery) == nil; {
		if s.keeping.Load() {
			continue
		}
		if lostShards {
			lostShards = s.trashLostShards() != nil
		}
		// A store that has been off for a week first finds out what the shards name now.
		_, caughtUp := s.ledger.progress()
		if count, _ := s.engine.TrimTrash(caughtUp); count > 0 { // An error has stopped the engine.
			s.log.Debug("dropped versions from the trash", "versions", count)
		}
	}
}
