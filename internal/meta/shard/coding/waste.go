package coding

import (
	"context"
	"iter"
	"slices"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A stripe never changes. To free its room, its live versions move to new stripes.
// journal/erasure-coding.md has what other values of these limits would cost.
const (
	// maxDead is how many dead bytes a shard keeps for each live one, unless the cluster is full.
	maxDead = 0.06
	// A stripe is loose if it has more parity than a full one of equal versions, by this share of
	// its size. Loose stripes are merged once that saves as large a share of theirs.
	maxSlack = 0.02
	// grades is how finely stripes are ranked by their share of dead bytes.
	grades = 20
)

// weighed is a stripe as a pass has found it.
type weighed struct {
	id                 uint64
	set                uint32
	live, dead, parity int64
	movable            []*pb.Stripe_Entry // The live entries that can be read, with their labels.

	kept    bool // It is to be left alone: only backups need it, or it is the pass's own.
	expired bool // Only backups have needed it, and they are gone.
	exposed bool // It lacks a piece for good.
	unfit   bool // It is exposed, or has another width than new stripes.
	loose   bool
	grows   bool // Moving it to another width adds bytes: that is narrower, or a backup keeps this stripe.
	bare    bool // It has no descriptions.
}

func (w weighed) grade() int { return int(min(w.dead*grades/(w.live+w.dead), grades-1)) }

func (p *pass) weighedStripes(ctx context.Context) iter.Seq[weighed] {
	return scan(ctx, p, records.Reader.Stripes, func(r records.Reader, stripe *pb.Stripe) (weighed, bool) {
		var givenUp []int
		if p.causes.givenUp > 0 {
			givenUp = givenUpSlots(r, stripe)
		}
		if stripe.Ended != 0 || stripe.Id >= p.newest {
			w := weighed{id: stripe.Id, set: stripe.Set, expired: !records.IsNeeded(stripe, p.backups)}
			w.kept = !w.expired
			return w, w.expired || len(givenUp) <= int(stripe.ParityColumns)
		}
		w := weigh(stripe, givenUp, p.width)
		w.grows = w.live*int64(p.width.Parity) > (w.dead+w.parity)*int64(p.width.Data) || isBackedUp(stripe, p.backups)
		return w, len(w.movable) > 0
	})
}

func isBackedUp(stripe *pb.Stripe, backups []realm.Position) bool {
	return slices.ContainsFunc(backups, func(cut realm.Position) bool { return uint64(cut) > stripe.Born })
}

func givenUpSlots(r records.Reader, stripe *pb.Stripe) (slots []int) {
	for slot, piece := range placement.Pieces(stripe) {
		if r.IsGivenUp(piece) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// weigh takes the slots whose pieces have been given up, and the width of new stripes.
func weigh(stripe *pb.Stripe, givenUp []int, width placement.Width) weighed {
	w := weighed{id: stripe.Id, set: stripe.Set, exposed: len(givenUp) > 0, unfit: len(givenUp) > 0 || placement.WidthOf(stripe) != width}
	w.live, w.dead, w.parity = records.Weigh(stripe)
	w.bare = !stripe.Described
	data := w.live + w.dead
	w.loose = float64(w.parity-data*int64(width.Parity)/int64(width.Data)) > maxSlack*float64(data+w.parity)
	for slot, entry := range stripe.Entries {
		if !entry.Dead && (len(givenUp) <= int(stripe.ParityColumns) || !slices.Contains(givenUp, slot)) {
			entry.Version.Column, entry.Version.Stripe = placement.Piece(stripe, slot).Group, stripe.Id
			w.movable = append(w.movable, entry)
		}
	}
	return w
}

// stripeSurvey sums up a shard's stripes, and chooses those whose versions are to move.
type stripeSurvey struct {
	live, dead [grades]int64
	unfit      int64           // Live bytes.
	exposed    int64           // A part of those.
	sets       map[uint32]bool // Those that the stripes are in.
	chores     int             // Stripes that are loose or expired.

	quota [grades]int64 // The dead bytes that are to be freed in each grade.
}

func (p *pass) surveyStripes(ctx context.Context) *stripeSurvey {
	s := &stripeSurvey{sets: map[uint32]bool{}}
	for w := range p.weighedStripes(ctx) {
		if s.sets[w.set] = true; !w.kept {
			s.add(w)
		}
		if w.bare {
			p.propose(ctx, &pb.StripeCommand{What: &pb.StripeCommand_Describe{Describe: w.id}})
		}
	}
	if p.causes.full {
		s.setQuotas(0)
	} else {
		s.setQuotas(maxDead)
	}
	return s
}

func (s *stripeSurvey) add(w weighed) {
	if w.expired || w.loose {
		s.chores++
	}
	if w.exposed {
		s.exposed += sum(w.movable)
	}
	if w.unfit {
		s.unfit += sum(w.movable)
	} else if !w.expired {
		s.live[w.grade()] += w.live
		s.dead[w.grade()] += w.dead
	}
}

// setQuotas takes the emptiest stripes first, since they free the most for what must move.
func (s *stripeSurvey) setQuotas(deadPerLive float64) {
	var excess int64
	for grade := range grades {
		excess += s.dead[grade] - int64(deadPerLive*float64(s.live[grade]))
	}
	for grade := grades - 1; grade >= 0 && excess > 0; grade-- {
		s.quota[grade] = min(excess, s.dead[grade])
		excess -= s.quota[grade]
	}
}

// toMove estimates the live bytes of the stripes that are chosen.
func (s *stripeSurvey) toMove() int64 {
	bytes := s.unfit
	for grade, quota := range s.quota {
		if quota > 0 {
			bytes += 1 + int64(float64(s.live[grade])*float64(quota)/float64(s.dead[grade]))
		}
	}
	return bytes
}

// choose reports whether a stripe's versions are to move, and counts it against its quota.
func (s *stripeSurvey) choose(w weighed) bool {
	if w.unfit || w.dead == 0 || s.quota[w.grade()] <= 0 {
		return w.unfit
	}
	s.quota[w.grade()] -= w.dead
	return true
}

func (p *pass) tendStripes(ctx context.Context, s *stripeSurvey) {
	if s.chores == 0 && s.toMove() == 0 {
		return
	}
	moving := batch[*pb.Stripe_Entry]{size: stripesPerWindow * p.width.Data, use: func(entries []*pb.Stripe_Entry) { p.code(ctx, arrange(entries, p.width)) }}
	movingAs := func(mode *bool) batch[*pb.Stripe_Entry] {
		return batch[*pb.Stripe_Entry]{size: moving.size, use: func(entries []*pb.Stripe_Entry) {
			*mode = true
			moving.use(entries)
			*mode = false
		}}
	}
	exposed, growing := movingAs(&p.urgent), movingAs(&p.growing)
	loose := batch[weighed]{size: stripesPerWindow, use: func(stripes []weighed) { p.code(ctx, merge(stripes, p.width)) }}
	for w := range p.weighedStripes(ctx) {
		switch {
		case w.kept:
		case w.expired:
			p.propose(ctx, &pb.StripeCommand{What: &pb.StripeCommand_Drop{Drop: w.id}})
		case w.exposed:
			exposed.add(w.movable...)
		case w.unfit && w.grows:
			growing.add(w.movable...)
		case s.choose(w):
			moving.add(w.movable...)
		case w.loose:
			loose.add(w)
		}
	}
	exposed.flush()
	moving.flush()
	growing.flush()
	loose.flush()
}

// merge returns new stripes for the versions of some loose ones, or nil if that would save too little.
func merge(loose []weighed, width placement.Width) [][]*pb.Stripe_Entry {
	var entries []*pb.Stripe_Entry
	var before, after int64
	for _, w := range loose {
		entries, before = append(entries, w.movable...), before+w.live+w.dead+w.parity
	}
	stripes := arrange(entries, width)
	for _, stripe := range stripes {
		after += sum(stripe) + int64(width.Parity)*int64(stripe[0].Length)
	}
	if float64(before-after) <= maxSlack*float64(before) {
		return nil
	}
	return stripes
}
