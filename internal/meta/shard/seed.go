package shard

import (
	"bytes"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/saved"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// seed takes in a page of a new shard's starting state, if it is the next. The
// shard stays at position 0, and so serves nobody, until the last.
func (u *update) seed(page *pb.Seed) {
	at := u.totals.Seeded
	switch {
	case u.totals.Position != 0:
		return
	case len(page.From.Key) == 0:
		kv.DeleteUnder(u.state, replica.Prefix(u.id))
		if level.Level(page.Level) >= level.Three {
			u.reload()
		}
	case page.From.Position != at.GetPosition() || !bytes.Equal(page.From.Key, at.GetKey()):
		return
	}
	u.Now = realm.Position(page.To.Position)
	u.raise(page.Level)
	for _, move := range page.Dirs {
		u.Move(move)
	}
	for _, snapshot := range page.Snapshots {
		u.StoreSnapshot(snapshot)
	}
	for _, session := range page.Sessions {
		kv.Put(u.state, u.keys.sessions.Uint(session.Id), &pb.ShardSession{Decided: session.Decided, Credential: session.Credential})
	}
	for _, quota := range page.Quotas {
		kv.Put(u.state, u.keys.quotas.Uint(quota.Dir), quota)
	}
	for _, record := range page.Map {
		saved.Change(u.state, u.keys.cluster, record)
	}
	if u.totals.Seeded = page.To; len(page.To.Key) == 0 {
		u.totals.Position, u.totals.Seeded = page.To.Position, nil
		u.totals.Joined = page.To.Position
		u.totals.Era, u.totals.Serial, u.records.Era = page.Era, page.Era, page.Era
		u.totals.Lost, u.totals.Intact = false, nil // It had nothing to lose.
		u.reload()
	}
}

// reload makes all memory agree with keys that have been changed past it, as a restart
// would. Otherwise a replica that has restarted would apply the next command differently.
func (u *update) reload() {
	kv.Put(u.state, u.keys.totals, u.totals)
	u.load(u.state)
	u.Writer = u.records.Write(u.state, u.Now)
	u.followLevel()
	u.summer, u.Watch = u.sums.Write(u.state, &u.Reader), u.inodeChanged
}
