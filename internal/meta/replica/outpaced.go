package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A member under a CPU quota, or behind a slow link, misses no tick and loses no packet. No fixed limit tells it from one
// of a crew that is slow throughout. So members tell each other their speeds, and one that a majority outpaces counts as limping.
// journal/slow-and-lost-leaders.md has the measurements.

const (
	// A member is slow if it is held up for heldFrom thousandths of the time, or needs reachFrom for a round trip to a majority.
	// On a crowded machine, a busy leader is held up for a third of the time while its followers are not.
	heldFrom  = 550
	reachFrom = 50 * time.Millisecond
	// It is outpaced once a majority has done outpaceFactor times better for outpacedAfter without a break.
	outpaceFactor = 8
	outpacedAfter = 900 * time.Millisecond
	// The verdict outlasts its cause, which may be the very load of leading. That time doubles whenever the verdict soon returns.
	minGrudge = 10 * time.Second
	maxGrudge = 5 * time.Minute

	// The pulse is taken after naps of random length, since ticks fall in step with a quota's period, and are then never late.
	minNap, maxNap = 50 * time.Millisecond, 250 * time.Millisecond
	// After a sign of trouble, naps are short for a while.
	shortNap = 10 * time.Millisecond
	alertFor = 2 * time.Second
	// Go's own scheduler explains a delay of up to minHoldUp. One pause counts for maxHoldUp at most.
	minHoldUp, maxHoldUp = 20 * time.Millisecond, 250 * time.Millisecond
	// Timers alone are late by up to minDelay.
	minDelay = 2 * time.Millisecond
	// heldMemory is the time constant of a share.
	heldMemory = 400 * time.Millisecond
)

// speed is how quick a member is. Each part is 0 if it is unknown, as from a release before level 4.
type speed struct {
	held uint32 // For how many thousandths of the time the process has lately been kept from running.
	// delayed counts short delays too. Only those show an idle follower that its machine is as crowded as its leader's.
	delayed uint32
	reach   time.Duration // The round trip within which a majority answers it.
}

func speedOf(batch *pb.RaftBatch) speed {
	return speed{batch.Held, batch.Delayed, time.Duration(batch.Reach)}
}

func (s speed) isSlow() bool { return s.held >= heldFrom || s.reach >= reachFrom }

func (s speed) isOutpacedBy(peer speed) bool {
	return s.held >= heldFrom && peer.delayed != 0 && s.held/outpaceFactor >= peer.delayed ||
		s.reach >= reachFrom && peer.reach != 0 && s.reach/outpaceFactor >= peer.reach
}

// pulse measures how much the whole process is held up.
type pulse struct {
	held, delayed atomic.Uint32
	alert         atomic.Bool // A peer is held up, and will compare itself with this member.
}

func (h *Host) takePulse() {
	var held, delayed share
	var alertUntil time.Time
	for {
		h.pulse.held.Store(held.thousandths())
		h.pulse.delayed.Store(delayed.thousandths())
		began, nap := time.Now(), shortNap
		if began.After(alertUntil) && !h.pulse.alert.Load() {
			nap = minNap + rand.N(maxNap-minNap)
		}
		if h.config.nap(h.life, nap) != nil {
			return
		}
		late := min(time.Since(began)-nap, maxHoldUp)
		if delayed.add(nap, max(late-minDelay, 0)); late > minHoldUp {
			held.add(nap, late)
			alertUntil = time.Now().Add(alertFor)
		} else {
			held.add(nap, 0)
		}
	}
}

// share is the part of recent time that was lost.
type share float64

func (s *share) add(kept, lost time.Duration) {
	*s = share(1 - (1-float64(*s)*fading(kept))*fading(lost))
}

func (s *share) thousandths() uint32 { return max(uint32(1000**s), 1) }

func fading(over time.Duration) float64 { return math.Exp(-float64(over) / float64(heldMemory)) }

// noteTrip adds the delays of the latest batch each way. The difference between the two clocks cancels out.
func (l *link) noteTrip(batch *pb.RaftBatch) {
	if batch.Lag != nil {
		l.roundTrip = max(l.flow.lag+time.Duration(*batch.Lag), time.Millisecond)
	}
}

func (h *Host) reach() time.Duration {
	trips := make([]time.Duration, 0, len(h.links))
	for _, l := range h.links {
		if l.roundTrip != 0 {
			trips = append(trips, l.roundTrip)
		}
	}
	if needed := h.majority() - 1; needed > 0 && len(trips) >= needed {
		slices.Sort(trips)
		return trips[needed-1]
	}
	return 0
}

// standing is what a member makes of the comparison. Its times count from the host's start.
type standing struct {
	speed    speed
	judged   time.Duration // When it last was.
	slowFor  time.Duration
	grudge   time.Duration
	forgiven time.Duration // The member limps until then.
}

// compareSpeeds runs at each tick. A peer that limps outpaces nobody, so the verdict falls on a minority at most.
func (h *Host) compareSpeeds() {
	s, now := &h.standing, time.Since(h.born)
	s.speed = speed{h.pulse.held.Load(), h.pulse.delayed.Load(), h.reach()}
	quicker, alert, anySlow := 0, false, s.speed.isSlow()
	for _, l := range h.links {
		if h.ticks-l.heard < electionTicks {
			alert, anySlow = alert || l.speed.held >= heldFrom/2, anySlow || l.speed.isSlow()
			if !l.limps && s.speed.isOutpacedBy(l.speed) {
				quicker++
			}
		}
	}
	if anySlow { // All figures must then be fresh, and followers may have nothing else to say to each other.
		for _, l := range h.links {
			l.urgency = urgent
		}
	}
	h.pulse.alert.Store(alert)
	s.slowFor, s.judged = s.slowFor+min(now-s.judged, maxHoldUp), now
	if quicker < h.majority() {
		s.slowFor = 0
	}
	if s.slowFor <= outpacedAfter {
		return
	}
	if now >= s.forgiven {
		if now-s.forgiven > maxGrudge {
			s.grudge = 0
		}
		s.grudge = min(max(2*s.grudge, minGrudge), maxGrudge)
		h.log.Warn("this node is far slower than its peers, and hands its groups over",
			"held_up_percent", s.speed.held/10, "round_trip", s.speed.reach.Round(time.Millisecond), "for_at_least", s.grudge)
	}
	s.forgiven = now + s.grudge
}
