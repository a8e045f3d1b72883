package shard

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A directory that is being rendered into gets no read leases, and a save looks up three names in it. The leader need not
// ask its followers for those. While the caller's term runs, no later leader changes anything that a lease could cover (R17).
// So whatever this leader could have leased is true at some moment of the call, even if it has been deposed.
// The same holds for a caller without terms, if a majority has confirmed this leader since the system call began.

// lookupInTerm returns nil if the lookup needs a barrier.
func (l *leader) lookupInTerm(ctx context.Context, request *pb.LookupRequest) (reply *pb.LookupReply) {
	header, dir := request.Header, request.Place.GetDir()
	if !header.Leases.GetInTerm() || header.Pin != 0 || request.Snapshot != 0 || request.Objects != 0 {
		return nil
	}
	leave, err := l.readers.enter(ctx, dir)
	if err != nil {
		return nil
	}
	defer leave()
	lease := wire.ContentsLease(dir)
	l.group.View(func(state pebble.Reader) {
		r, answer := l.machine.records.Read(state), l.readLeases.BeginInTerm(realm.Session(header.Session), header.Leases, lease)
		// A leader that has stepped down no longer knows which of its proposals may yet be applied.
		if answer == nil || l.ctx.Err() != nil || l.machine.willBreak(r, lease) || l.machine.sessions[realm.Session(header.Session)] == nil {
			return
		}
		if reply = l.lookupCovered(scopeOf(ctx, r), request); reply != nil {
			reply.Position, reply.Leases, reply.Crowded = l.machine.totals.Position, answer.Finish(), l.readers.isLarge(dir)
		}
	})
	return reply
}

// lookupCovered returns nil unless the contents lease of the name's directory would cover the whole answer, for a session.
func (l *leader) lookupCovered(s scope, request *pb.LookupRequest) *pb.LookupReply {
	place, session := request.Place, request.Header.Session
	entry, err := s.lookup(place, realm.Live)
	if err != nil || !s.hasDir(realm.Ino(place.Dir), realm.Live) {
		return nil
	}
	reply := &pb.LookupReply{Entry: entry}
	reply.Dir, _ = s.stat(0, realm.Ino(place.Dir), realm.Live) // The lookup has shown that it can be seen.
	if wire.TagsDiffer(request.DirTag, reply.Dir.GetTag()) {
		return nil
	} else if entry == nil {
		return reply
	}
	if !l.machine.comesWithEntry(s.Reader, realm.Ino(entry.Ino), realm.Live) {
		return nil
	}
	file, _ := s.stat(0, realm.Ino(entry.Ino), realm.Live) // Nothing covers nil.
	cover, linked := wire.CoverOf(file)
	if !linked || cover.Dir() != place.Dir || len(file.Cuts) > 0 || wire.BeingWritten(file) && !wire.HasOnlyMarkOf(file, session) {
		return nil
	}
	reply.Inode = file
	return reply
}
