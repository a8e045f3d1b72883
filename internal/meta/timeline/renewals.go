package timeline

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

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

// isLateHeir recognises a renewal that no session has lived through, as after an expiry.
// The key of a revoked credential proves nothing, since another supervisor may have stolen it.
func (m *Machine) isLateHeir(state pebble.Reader, caller credential.Holder) bool {
	return caller.ReplacedName != "" && caller.Role == credential.Supervisor &&
		!roster.Revoked(m.roster, caller.Replaces) && !slices.Contains(namesOf(state, caller.Name), caller.ReplacedName)
}

func (u update) noteRenewal(session uint64) {
	if former, found := u.unnotedRenewal(wire.DecodeHolder(u.caller), session); found {
		u.inherit(former)
		renewed := u.sessions[realm.Session(session)]
		renewed.RenewedAs = u.caller.Name
		u.putSession(renewed)
	}
}

// noteRenewal delays one heartbeat of a renewed client. If it fails, the next one tries again.
func (l *leader) noteRenewal(ctx context.Context, session uint64) {
	caller := wire.Caller(ctx)
	if caller.Replaces == 0 {
		return
	}
	command := &pb.TimelineCommand{}
	l.group.View(func(state pebble.Reader) {
		if _, found := l.machine.unnotedRenewal(caller, session); found {
			command.What = &pb.TimelineCommand_Renewed{Renewed: session}
		} else if l.machine.isLateHeir(state, caller) {
			command.What = &pb.TimelineCommand_Inherited{Inherited: caller.ReplacedName}
		}
	})
	if command.What != nil {
		_, _ = propose[pb.Empty](ctx, l, command)
	}
}
