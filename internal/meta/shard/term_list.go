package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard/readlease"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Read leases die with their leader, but the shard's state lists the sessions whose terms may be running (R17).
// A new leader holds changes only until each of those has dropped its old leases, and for one term at most.

func (u *update) listTerms(change *pb.ShardCommand_ListTerms) {
	for _, session := range change.Add {
		kv.Set(u.state, u.keys.terms.Uint(session), nil)
	}
	for _, session := range change.Remove {
		kv.Delete(u.state, u.keys.terms.Uint(session))
	}
	u.totals.ListsTerms = u.totals.ListsTerms || change.Complete
}

// inheritTerms does not trust the list of a shard that may have lost commands.
func (l *leader) inheritTerms(state pebble.Reader) {
	listed, totals := loadSet[realm.Session](state, l.machine.keys.terms), l.machine.totals
	l.terms = readlease.NewTermList(listed)
	if totals.ListsTerms && !totals.Lost && totals.Forced == l.group.Forced() {
		l.readLeases.HoldOnlyFor(listed)
	}
}

func (l *leader) keepTermList() {
	l.terms.Keep(l.ctx, func(change *pb.ShardCommand_ListTerms) error {
		return l.run(l.ctx, &pb.ShardCommand{What: &pb.ShardCommand_ListTerms_{ListTerms: change}})
	})
}

// noteClaim comes before each request. If the answer would start a term, it waits until the session is listed.
func (l *leader) noteClaim(ctx context.Context, request any, header *pb.Header) {
	session := realm.Session(header.Session)
	if header.Leases == nil {
		return
	}
	l.readLeases.NoteClaim(session, header.Leases)
	switch request.(type) {
	case *pb.AttendRequest, *pb.CommitRequest, *pb.AcquireRequest: // These claims only acknowledge or surrender.
		return
	}
	if header.Leases.Termless || l.terms.Extend(session) {
		return
	}
	var live bool
	l.group.View(func(pebble.Reader) { live = l.machine.sessions[session] != nil })
	if live {
		l.terms.Add(ctx, session)
	}
}
