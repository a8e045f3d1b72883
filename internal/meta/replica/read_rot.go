package replica

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/meta/replica/scrub"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Whoever has read rot is about to panic, with locks held that nobody could release, and only a new process can
// follow that. But a restart beside a dead member stops a crew of three, and the log needs nothing of the state.
// So one who has read rot in the state is held where it is. The member serves nobody, and keeps its log and
// its vote, until the others can do without it (repair.go).

// readRot is called on the goroutine that has read rot in a file. It returns once the host has stopped.
func (d *disk) readRot(path, reason string) {
	if isHashing() {
		return
	}
	if h := d.voter.Load(); h != nil && strings.HasPrefix(path, d.path("state")) {
		d.meetRot(reason)
		if h.holdReader(); h.life.Err() != nil && !errors.Is(context.Cause(h.life), ErrDamaged) {
			return // The others may still need this disk at the next start.
		}
	}
	err := d.recordDamage(d.damageMark(), reason)
	if restart := d.restart.Load(); restart != nil && errors.Is(err, ErrDamaged) {
		(*restart)(err)
	}
	d.fail(err)
}

// meetRot ends a voter's service in all its groups, since any of them may come to wait for the reader.
func (d *disk) meetRot(reason string) {
	d.holdsReader.Store(true)
	d.voter.Load().noteRot(&scrub.Rot{Path: d.path("state"), Reason: errors.New(reason)})
}

// holdReader waits for the host's end. But a refused read may be a passing fault of several members, who would all
// wait for each other. A restart cures that and costs no data that is needed (refill.go), so it waits only for those who are away.
func (h *Host) holdReader() {
	if h.life.Err() != nil {
		time.Sleep(tickEvery) // Until it is closed, Pebble repeats a failed compaction without any pause.
		return
	}
	isAway := func(address string) bool {
		return address != h.config.Self && askIdentity(h.life, h.config.Node, h.Roster(), address) == nil
	}
	for !h.disk.watchdog.refused.Load() || slices.ContainsFunc(roster.Addresses(h.crew.Load()), isAway) {
		if wire.Sleep(h.life, pollTimeout) != nil {
			return
		}
	}
}
