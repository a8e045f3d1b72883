package shard

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A shard's share of a reservation (R21). Names, attributes and leases are refused. Contents
// never are (R14), so the leases that are older than the reservation are recalled.

var errManyReservations = wire.Malformed("a caller holds at most %d reservations", wire.MaxReceiving)

// keptFrom reports whether a reservation forbids a change to an inode. Any of a file's links counts.
func (u *update) keptFrom(receiving []*pb.Reservation, ino realm.Ino) bool {
	switch {
	case len(receiving) == 0 && !u.AnyReserved():
		return false
	case ino.IsDir():
		return u.KeptOut(receiving, uint64(ino))
	}
	return u.KeptOut(receiving, u.Inode(ino, realm.Live).GetParents()...)
}

// touchesReserved lets the reserved directory itself be moved.
func (u *update) touchesReserved(part *pb.Part) bool {
	return slices.ContainsFunc(part.GetEntries(), func(edit *pb.Part_EntryEdit) bool {
		return u.keptFrom(part.Receiving, realm.Ino(edit.Dir))
	}) || slices.ContainsFunc(part.GetLinks(), func(edit *pb.Part_LinkEdit) bool {
		return !realm.Ino(edit.Ino).IsDir() && u.keptFrom(part.Receiving, realm.Ino(edit.Ino))
	})
}

// drain answers a pb.FlushRequest that has a recall or a closer. The directory is reserved, so the list of files does not grow.
func (l *leader) drain(ctx context.Context, request *pb.FlushRequest) error {
	m, closer := l.machine, realm.Session(request.Closer)
	var files []realm.Ino
	l.group.View(func(state pebble.Reader) {
		r := m.records.Read(state)
		below := r.Below(realm.Ino(request.Dir))
		for ino, lease := range m.leases {
			if request.Recall && (below(lease.parents) || lease.partial && below(r.Inode(ino, realm.Live).GetParents())) {
				files = append(files, ino)
				l.guests.recall(ino, lease.session)
			}
		}
		for ino := range m.marks[closer] {
			if below(r.Inode(ino, realm.Live).GetParents()) {
				files = append(files, ino)
			}
		}
	})
	poll, done := l.poll(ctx)
	defer done()
	if l.group.Await(poll, func(pebble.Reader) bool {
		files = slices.DeleteFunc(files, func(ino realm.Ino) bool {
			_, leased := m.leases[ino]
			_, marked := m.marks[closer][ino]
			return !marked && (!leased || !request.Recall)
		})
		return len(files) == 0
	}) != nil {
		return wire.Unavailable("%d files below inode %d are still being written", len(files), request.Dir)
	}
	return nil
}
