package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// While a recovery is pending, what no shard names may still be wanted: by a backup, or by a better disk of a meta.
// Deleting nothing is not enough for that, since stores are drained and replaced meanwhile. So a member's review of a group
// then begins with the inventories of the group's other stores, and repair copies all that those hold.
// A column has no other member, so its review also reads the descriptions in the rest of its set, and repair rebuilds
// the pieces that they list. unshared.go is the other half, for a store that holds data of a group and is no member.

// listing is a store's inventory of one group, which a review has yet to finish.
type listing struct {
	store uint32
	after engine.ID // It has the group, which is the review's own or another column of its set.
}

// heldCopy says why a version is wanted, whether or not a shard names it. The zero value means that it is wanted only if one does.
type heldCopy struct {
	isHeld bool // Another store has it, or has a description that lists it.
	// description is that description, unless a store has the version itself.
	description engine.ID
	// isOnlyNoticed means that a notice has asked for it, and no list or damage.
	isOnlyNoticed bool
}

// sourcesOf returns the stores to list for a group, of which this store is a member.
func (s *store) sourcesOf(group uint32) (sources []listing) {
	cluster := s.ledger.currentMap()
	for _, kin := range cluster.Kin(cluster.Group(group)) {
		for _, id := range placement.Holders(kin) {
			if id != s.id || kin.Id != group {
				sources = append(sources, listing{store: id, after: engine.ID{Group: kin.Id}})
			}
		}
	}
	return sources
}

// listSource does the next page of a review's sources, and reports false if none is left.
// A store that is down is passed over, since its return brings another review (ledger.relistBeside).
func (s *store) listSource(ctx context.Context, r *review, limit int) bool {
	if !s.keeping.Load() || s.ledger.role(r.group) != member {
		return false
	}
	if !r.hasSources {
		r.sources, r.hasSources = s.sourcesOf(r.group), true
	}
	cluster := s.ledger.currentMap()
	r.sources = slices.DeleteFunc(r.sources, func(from listing) bool { return cluster.Store(from.store).GetDown() })
	if len(r.sources) == 0 {
		return false
	}
	from := &r.sources[0]
	more, err := s.listSourcePage(ctx, r.group, from, limit)
	if err != nil {
		s.log.Debug("could not list what another store holds", "group", r.group, "store", from.store, "error", err)
		s.ledger.repeatReview(r) // Meanwhile this pass goes on, so that what the shards name is repaired.
	}
	if err != nil || !more {
		r.sources = r.sources[1:]
	}
	return true
}

// listSourcePage wants up to limit versions of a group, and moves the source past them.
func (s *store) listSourcePage(ctx context.Context, group uint32, from *listing, limit int) (more bool, _ error) {
	holder := s.ledger.currentMap().Store(from.store)
	call, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	page, err := wire.Inventory.Call(call, s.node, holder.Address, &pb.InventoryRequest{Store: holder.Id, Group: from.after.Group, After: versionOf(from.after)})
	if err != nil {
		return false, err
	}
	isOwnGroup := from.after.Group == group
	ids := slices.DeleteFunc(idsOf(page.Versions), func(id engine.ID) bool {
		if isOwnGroup {
			return s.hasSound(id)
		}
		return !placement.IsDescription(versionOf(id))
	})
	// A page of descriptions is of one shard, which is asked about them all at once.
	end := slices.IndexFunc(ids, func(id engine.ID) bool { return !isOwnGroup && id.Shard != ids[0].Shard })
	if end < 0 {
		end = len(ids)
	}
	end = min(end, limit)
	if end < len(ids) {
		from.after, more = ids[end-1], true
	} else if page.Resume != nil {
		from.after, more = idOf(page.Resume), true
	}
	if !isOwnGroup {
		return more, s.wantDescribed(ctx, group, ids[:end])
	}
	s.ledger.wantHeld(ids[:end], heldCopy{isHeld: true}, fetchAfter)
	return more, nil
}

func (s *store) hasSound(id engine.ID) bool {
	sound, _ := s.engine.Sound(id) // An error has stopped the engine.
	return sound
}

// wantDescribed wants what one column lacks of the stripes that their shard has forgotten. It takes descriptions of one shard.
func (s *store) wantDescribed(ctx context.Context, column uint32, descriptions []engine.ID) error {
	forgotten, err := s.unnamedAmong(ctx, descriptions)
	if err != nil {
		return err
	}
	for _, description := range forgotten {
		stripe, err := s.readDescribed(ctx, description)
		if errors.Is(err, errSourceless) { // It is damaged, and another column has the same.
			continue
		} else if err != nil {
			return err
		}
		lacking := slices.DeleteFunc(describedShare(stripe, description, column), s.hasSound)
		s.ledger.wantHeld(lacking, heldCopy{isHeld: true, description: description}, 0)
	}
	return nil
}

// describedShare returns what a column keeps of a forgotten stripe: its piece, and the description. Otherwise only the columns
// of parity have that, and losing just those would leave pieces that nothing protects any more.
func describedShare(stripe *pb.Stripe, description engine.ID, column uint32) []engine.ID {
	for _, piece := range placement.Pieces(stripe) {
		if piece.Group == column {
			description.Group = column
			return []engine.ID{idOf(piece), description}
		}
	}
	return nil
}

// unnamedAmong returns those of one shard's versions that it does not name. A shard that is lost names none.
func (s *store) unnamedAmong(ctx context.Context, ids []engine.ID) (unnamed []engine.ID, _ error) {
	if len(ids) == 0 || s.isOfLostShard(ids[0]) {
		return ids, nil
	}
	request := &pb.JudgeRequest{Header: s.header(ids[0].Shard)}
	for _, id := range ids {
		request.Versions = append(request.Versions, versionOf(id))
	}
	reply, err := askShard(ctx, s, wire.Judge, ids[0].Shard, request)
	for i, verdict := range reply.GetVerdicts() {
		if verdict != pb.JudgeReply_NAMED {
			unnamed = append(unnamed, ids[i])
		}
	}
	return unnamed, err
}

// isOfLostShard reports whether a version's shard was added after the backup that has been restored. The store learnt
// the roster as it joined this era, so a shard that it does not know cannot name a version of an earlier era.
func (s *store) isOfLostShard(id engine.ID) bool {
	return id.Shard > s.router.Cluster().Shards && id.Session < s.era
}

// readDescribed returns the stripe that a description gives.
func (s *store) readDescribed(ctx context.Context, description engine.ID) (*pb.Stripe, error) {
	c, err := s.readWhole(ctx, &s.repairDownloads, description, 0)
	if err != nil {
		return nil, err
	}
	stripe, err := placement.ReadDescription(versionOf(description), c.whole.Data)
	if err != nil {
		return nil, errSourceless
	}
	return stripe, nil
}

// copyDescribed is copyFromStripe for a stripe that only its descriptions know.
func (s *store) copyDescribed(ctx context.Context, id engine.ID, try effort) error {
	stripe, err := s.readDescribed(ctx, try.description)
	if err != nil {
		return err
	}
	var data []byte
	about := &pb.ReadReply{}
	if placement.IsDescription(versionOf(id)) {
		data = placement.Describe(stripe)
	}
	for slot, piece := range placement.Pieces(stripe) {
		if idOf(piece) != id {
			continue
		}
		about.Context = contextAt(stripe, slot)
		if data, err = s.rebuild(ctx, &s.repairDownloads, stripe, slot, try.slow); err != nil {
			return err
		}
	}
	about.Length = uint32(len(data))
	return s.stage(newFetched(id, about, data, wire.Checksums(data)).whole)
}

// setKeeping takes whether a recovery is pending. Once none is, the shards alone say what the store lacks.
func (l *ledger) setKeeping(keeping bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	accepted := l.keeping && !keeping
	l.keeping = keeping
	if !accepted {
		return
	}
	for _, group := range slices.Sorted(maps.Keys(l.backlogs)) {
		l.addReview(group, 0, true)
		for id, w := range l.backlogs[group].versions() {
			if w.isHeld {
				l.unwant(id)
			}
		}
	}
}

// relistBeside reviews the groups that a change of the map gives a new source: a former member, or a store that is back.
func (l *ledger) relistBeside(old *placement.Map) {
	if !l.keeping {
		return
	}
	isBack := func(id uint32) bool {
		now := l.cluster.Store(id)
		return !now.GetDown() && (old.Store(id).GetDown() || old.Store(id).GetIncarnation() != now.GetIncarnation())
	}
	for _, group := range l.cluster.GroupsAndColumns() {
		if l.roleIn(group) != member {
			continue
		}
		isNewFormer := func(id uint32) bool { return !slices.Contains(placement.Holders(old.Group(group.Id)), id) }
		if slices.ContainsFunc(group.Former, isNewFormer) || slices.ContainsFunc(l.cluster.Sources(group), isBack) {
			l.addReview(group.Id, 0, true)
		}
	}
}

// repeatReview has another pass follow one that has missed a source.
func (l *ledger) repeatReview(r *review) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.addReview(r.group, retryAfter, r.lacking)
}
