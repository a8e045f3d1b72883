package shard

import (
	"context"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// The proofs that a shard checks and hands out (see package warrant). None of them
// enters its log. What a caller may touch is in scope.go.

// Secret returns the cluster's, if one of this node's replicas has it at hand. It need not lead.
func (d *Dispatcher) Secret() (secret []byte) {
	for _, hosted := range d.shards.Range {
		s := hosted.(*Service)
		if s.group.TryView(func(pebble.Reader) { secret = s.machine.secret }); secret != nil {
			break
		}
	}
	return secret
}

// key needs the shard to be at position 1 at least, since the secret comes first.
func (l *leader) key() *warrant.Key {
	if l.warrants.Load() == nil {
		l.group.View(func(pebble.Reader) { l.warrants.Store(warrant.NewKey(l.machine.secret)) })
	}
	return l.warrants.Load()
}

// guardSession keeps a caller from acting in another's session.
func (l *leader) guardSession(ctx context.Context, header *pb.Header) error {
	caller, pass := wire.Caller(ctx), header.Pass
	header.Pass = nil
	if header.Session != 0 && !wire.Trusted(caller) && !l.key().Owns(caller.FirstSerial(), header.Session, pass) {
		return wire.ErrNotYours
	}
	return nil
}

// permit lets the caller read the objects of a file that it has been shown. A version may go on past its object's
// length, with what a truncation cut off while the file was outside the caller's subtrees. So such a caller gets only that length.
func (l *leader) permit(ctx context.Context, objects []*pb.Object) {
	caller := wire.Caller(ctx)
	if wire.Trusted(caller) {
		return
	}
	limited := len(caller.Subtrees) > 0
	for _, object := range objects {
		if limited && object.Length < realm.ObjectSize {
			object.Version.Permit = l.key().PermitPart(caller.FirstSerial(), object.Version, object.Length)
		} else {
			object.Version.Permit = l.key().Permit(caller.FirstSerial(), object.Version)
		}
	}
}

// guardHolders makes sure that the stores have said what a commit says they have.
// Whether they still count is for the machine to judge.
func (l *leader) guardHolders(ctx context.Context, request *pb.CommitRequest) error {
	trusted, now := wire.Trusted(wire.Caller(ctx)), max(l.position.Load(), request.Header.Position)
	for _, step := range request.Steps {
		for _, file := range step.GetChanges().GetFiles() {
			for _, staged := range file.Objects {
				if !trusted && staged.Object.GetSequence() > now {
					return wire.Denied(syscall.EACCES, "an object was written under a snapshot that does not exist yet")
				}
				for _, holder := range staged.Holders {
					if !trusted && !l.key().Confirms(holder, staged.Object) {
						return wire.Denied(syscall.EACCES, "store %d gave no such receipt", holder.Store)
					}
					holder.Receipt = nil
				}
				if version := staged.Object.GetVersion(); version != nil {
					version.Permit, version.Column, version.Stripe = nil, 0, 0
				}
			}
		}
	}
	return nil
}

// committable reports whether a version's session may yet name it in a commit (R8).
func (m *Machine) committable(version *pb.Version) bool {
	session := m.sessions[realm.Session(version.Session)]
	return version.Session > m.totals.Position || session != nil && version.Number >= session.Settled
}
