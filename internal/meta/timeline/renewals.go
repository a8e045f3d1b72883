package timeline

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A hold belongs to the name of a credential, and a renewal may have another name. A client that goes
// on with its session under the new name has shown both keys, so that name inherits the other's holds.
// One that has lost its session shows the key of its first credential, and the timeline's own word that it has had the latest.

func formerNameKeys(name string) kv.Key {
	return renewalKeys.Uint(uint64(len(name))).Bytes([]byte(name))
}

// namesOf returns a credential's name, and those of all that it has replaced.
func namesOf(state pebble.Reader, name string) []string {
	names := []string{name}
	for i := 0; i < len(names); i++ {
		keys := formerNameKeys(names[i])
		for key := range kv.Under(state, keys) {
			if former := string(key[len(keys):]); !slices.Contains(names, former) {
				names = append(names, former)
			}
		}
	}
	return names
}

// unnotedRenewal returns the name that a caller's session last had, if that is not the caller's.
func (m *Machine) unnotedRenewal(caller credential.Holder, session uint64) (former string, found bool) {
	opened := m.sessions[realm.Session(session)]
	if opened == nil || caller.Replaces == 0 || caller.Role != credential.Supervisor || m.level() < level.Three {
		return "", false
	}
	former = cmp.Or(opened.RenewedAs, opened.GetSession().GetHolder().GetName())
	return former, former != caller.Name
}

func (u update) inherit(former string) {
	kv.Set(u.state, formerNameKeys(u.caller.Name).Bytes([]byte(former)), nil)
}

// isLateHeir recognises a renewal that no session has lived through, as after an expiry. The caller must have had the former credential.
// The key of a revoked one proves nothing, since another supervisor may have stolen it.
func (m *Machine) isLateHeir(state pebble.Reader, caller credential.Holder, serial uint64, former string) bool {
	return former != "" && caller.Role == credential.Supervisor &&
		!roster.Revoked(m.roster, serial) && !slices.Contains(namesOf(state, caller.Name), former)
}

// holderOf returns the credential that a session's client was last known to use.
func holderOf(session *pb.TimelineSession) *pb.Holder {
	return cmp.Or(session.GetRenewal(), session.GetSession().GetHolder())
}

// listed returns a session, which may be nil, with that credential.
func listed(session *pb.TimelineSession) *pb.Session {
	if session.GetRenewal() == nil {
		return session.GetSession()
	}
	renewed := proto.CloneOf(session.Session)
	renewed.Holder = session.Renewal
	return renewed
}

// hasOtherCredential reports whether a session's own client calls with another one than it was last known to use.
func (m *Machine) hasOtherCredential(caller credential.Holder, session uint64) bool {
	holder := holderOf(m.sessions[realm.Session(session)])
	return m.level() >= level.Five && holder.GetSerial() != caller.Serial && holder != nil && wire.DecodeHolder(holder).FirstSerial() == caller.FirstSerial()
}

func (u update) noteRenewal(session uint64) {
	caller, renewed := wire.DecodeHolder(u.caller), u.sessions[realm.Session(session)]
	former, isRenamed := u.unnotedRenewal(caller, session)
	if isRenamed {
		u.inherit(former)
		renewed.RenewedAs = caller.Name
	}
	isOther := u.hasOtherCredential(caller, session)
	if isOther {
		renewed.Renewal = u.caller
	}
	if isRenamed || isOther {
		u.putSession(renewed)
	}
}

// noteRenewal delays a few heartbeats of a renewed client. If it fails, the next one tries again.
// It returns the reply's HeldName, which takes the place of the request's once nothing is left to inherit.
func (l *leader) noteRenewal(ctx context.Context, request *pb.HeartbeatRequest) (heldName []byte) {
	caller := wire.Caller(ctx)
	if caller.Replaces == 0 {
		return nil
	}
	serial, name := l.key.OpenHeldName(caller.Replaces, request.HeldName)
	command := &pb.TimelineCommand{}
	l.group.View(func(state pebble.Reader) {
		switch _, isRenamed := l.machine.unnotedRenewal(caller, request.Session); {
		case isRenamed || l.machine.hasOtherCredential(caller, request.Session):
			command.What = &pb.TimelineCommand_Renewed{Renewed: request.Session}
		case l.machine.isLateHeir(state, caller, caller.Replaces, caller.ReplacedName):
			command.What = &pb.TimelineCommand_Inherited{Inherited: caller.ReplacedName}
		case l.machine.isLateHeir(state, caller, serial, name):
			command.What = &pb.TimelineCommand_Inherited{Inherited: name}
		}
	})
	if command.What != nil {
		_, _ = propose[pb.Empty](ctx, l, command)
	}
	if caller.Role != credential.Supervisor || command.What != nil && name != "" {
		return nil
	}
	return l.key.HeldName(caller.Replaces, caller.Serial, caller.Name)
}
