package placement

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A silent store is first down, and clients avoid it. Later it is out, and its groups get
// other members. Taking a store out costs a copy of all its data, so two things put that
// off: an operator's word that the store is in maintenance, and the silence of its whole
// failure domain, which more likely means a lost switch or power than lost disks.

const (
	// DownAfter is the silence after which clients are told to avoid a store.
	DownAfter = 3 * time.Second
	// DefaultOutAfter outlasts the reboot of a server with many disks.
	DefaultOutAfter = 10 * time.Minute
	// TrialOutAfter is for a cluster on one machine. Its stores do not reboot one by one,
	// and whoever kills one wants to see the repair.
	TrialOutAfter = time.Minute
	// MinOutAfter outlasts a restart of the process and an election.
	MinOutAfter = 20 * time.Second
	// MaxAbsence bounds both the setting and a maintenance, so that neither hides a dead disk for good.
	MaxAbsence = 7 * 24 * time.Hour
	// evenAgainAfter is how long evening out stays off after a maintenance, since the next may follow.
	evenAgainAfter = 10 * time.Minute
)

// Policy is what a plan depends on besides the stores.
type Policy struct {
	OutAfter time.Duration // The silence after which a store is out.
	Now      time.Time     // Maintenance ends by this clock.
	// LastMaintenance is when the latest maintenance ended, or zero.
	LastMaintenance time.Time
}

// mayEvenOut is false while machines are being rebooted in turn. New data avoids the
// machine that is away, and the others' turns undo that without any copying.
func (p Policy) mayEvenOut(m *Map) bool {
	if slices.ContainsFunc(m.Stores, func(store *pb.Store) bool { return store.MaintenanceUntil != 0 }) {
		return false
	}
	return p.LastMaintenance.IsZero() || p.Now.Sub(p.LastMaintenance).Abs() >= evenAgainAfter
}

// CheckOutAfter refuses a value that Policy.OutAfter must not have.
func CheckOutAfter(delay time.Duration) error {
	if delay < MinOutAfter || delay > MaxAbsence {
		return fmt.Errorf("the delay before a silent store is replaced must be from %v to %.0fh, not %v", MinOutAfter, MaxAbsence.Hours(), delay)
	}
	return nil
}

// maintenance returns a store's MaintenanceUntil, or 0 if that has ended. An end that is
// too far off was set by a wrong clock.
func (p Policy) maintenance(store *pb.Store) int64 {
	if left := time.Unix(0, store.MaintenanceUntil).Sub(p.Now); left <= 0 || left > MaxAbsence+time.Hour {
		return 0
	}
	return store.MaintenanceUntil
}

// silentDomains returns the failure domains whose stores have fallen silent together.
// Stores that are out already do not count. A domain of one host is left out: machines die
// all the time, and their data must not wait with two copies for somebody to notice.
func silentDomains(m *Map, health map[uint32]Health, policy Policy) map[string]bool {
	stores, silent := map[string]int{}, map[string]int{}
	firstHost, spansHosts := map[string]string{}, map[string]bool{}
	for _, store := range m.Stores {
		if store.Out {
			continue
		}
		stores[store.Domain]++
		host, _, _ := net.SplitHostPort(store.Address)
		firstHost[store.Domain] = cmp.Or(firstHost[store.Domain], host)
		spansHosts[store.Domain] = spansHosts[store.Domain] || host != firstHost[store.Domain]
		// A neighbour's short restart must not spare a dead store.
		if silence := health[store.Id].Silent; silence >= policy.OutAfter/2 || store.Spared && silence >= DownAfter {
			silent[store.Domain]++
		}
	}
	domains := map[string]bool{}
	for domain, count := range silent {
		domains[domain] = spansHosts[domain] && count == stores[domain]
	}
	return domains
}

// planFlags returns the stores whose records no longer say how they are doing.
func planFlags(m *Map, health map[uint32]Health, policy Policy) (changed []*pb.Store) {
	domainIsSilent := silentDomains(m, health, policy)
	for _, store := range m.Stores {
		h := health[store.Id]
		down, out, full, capacity := store.Down, store.Out, store.Full, store.Capacity
		spared, maintenance := store.Spared, policy.maintenance(store)
		if h.Silent >= DownAfter {
			overdue := h.Silent >= policy.OutAfter && maintenance == 0
			// Nobody expects a draining store back, so repair need not wait.
			down, out = true, out || store.Draining || overdue && !domainIsSilent[store.Domain]
			spared = !out && maintenance == 0 && domainIsSilent[store.Domain] && (spared || overdue)
		} else if h.Status.GetIncarnation() == store.Incarnation {
			down, spared, full = false, false, h.Status.Full
			// Some file systems tell a slightly different size each time.
			if now := h.Status.CapacityBytes; !full && max(now, capacity)-min(now, capacity) > capacity/8 {
				capacity = now
			}
		}
		if store.Removed || down == store.Down && out == store.Out && full == store.Full && capacity == store.Capacity &&
			spared == store.Spared && maintenance == store.MaintenanceUntil {
			continue
		}
		next := proto.CloneOf(store)
		next.Down, next.Out, next.Full, next.Capacity = down, out, full, capacity
		next.Spared, next.MaintenanceUntil = spared, maintenance
		if down && (!store.Down || store.Spared && !spared) {
			next.DownSince = policy.Now.UnixNano()
		}
		if out {
			// Shards stop queueing notices for it, so it must come back as a newcomer.
			next.Incarnation = 0
		}
		changed = append(changed, next)
	}
	return changed
}
