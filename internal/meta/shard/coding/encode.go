package coding

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// stripesPerWindow is how many stripes' worth of versions are sorted by length together.
	stripesPerWindow = 400
	// A shard has one stripe under way for each storesPerStripe stores, within these bounds.
	storesPerStripe, minUnderWay, maxUnderWay = 16, 2, 64
	// While clients write, a stripe is followed by a rest that is busyRest times as long as it took.
	busyRest, maxBusyRest = 23, 3 * time.Second
	// encodeLimit ends the wait for a store that is paused or cut off.
	encodeLimit = 30 * time.Second
	// After maxFailures stripes in a row have failed, the rest of a window is left to the next pass.
	maxFailures = 8
)

// arrange puts versions of similar length together, since parity is as long as the longest. Equals keep their order.
func arrange(entries []*pb.Stripe_Entry, width placement.Width) [][]*pb.Stripe_Entry {
	slices.SortStableFunc(entries, func(a, b *pb.Stripe_Entry) int { return cmp.Compare(b.Length, a.Length) })
	return slices.Collect(slices.Chunk(entries, width.Data))
}

func sum(entries []*pb.Stripe_Entry) (bytes int64) {
	for _, entry := range entries {
		bytes += int64(entry.Length)
	}
	return bytes
}

func (p *pass) cluster() (cluster *placement.Map) {
	p.shard.View(func(s State) { cluster = s.Cluster })
	return cluster
}

// nextSet returns the present map, and the set for a new stripe, or nil if none is to be made now.
func (p *pass) nextSet() (*placement.Map, placement.Set) {
	cluster := p.cluster()
	if cluster.Coding.GetChanged() != p.policy.Changed || cluster.CodeWidth() != p.width || time.Now().After(p.turnEnds) {
		return cluster, nil
	}
	return cluster, p.sets.choose(cluster, p.width)
}

// code makes several stripes at a time. It seals them in the order of their ids, since a seal abandons all before it.
func (p *pass) code(ctx context.Context, stripes [][]*pb.Stripe_Entry) {
	var underWay errgroup.Group
	underWay.SetLimit(min(max(len(p.cluster().Stores)/storesPerStripe, minUnderWay), maxUnderWay))
	var coded, failures atomic.Int64
	last := make(chan struct{})
	close(last)
	for _, entries := range stripes {
		cluster, set := p.nextSet()
		if set == nil || failures.Load() >= maxFailures || ctx.Err() != nil {
			break
		}
		stripe, previous, sealed := p.newStripe(set, entries), last, make(chan struct{})
		last = sealed
		underWay.Go(func() error {
			began := time.Now()
			encoded, err := p.encode(ctx, cluster, set, stripe)
			took := time.Since(began)
			if <-previous; err == nil {
				err = p.seal(ctx, stripe.Id, encoded)
			}
			if close(sealed); err != nil {
				failures.Add(1)
				return err
			}
			failures.Store(0)
			p.busy.Store(encoded.Busy)
			coded.Add(sum(encoded.Stripe.Entries))
			if p.addLeft(-sum(encoded.Stripe.Entries)); encoded.Busy && !p.urgent {
				_ = wire.Sleep(ctx, min(busyRest*took, maxBusyRest))
			}
			return nil
		})
	}
	if err := underWay.Wait(); err != nil && ctx.Err() == nil {
		p.log.Warn("could not code a stripe; its data stays as it is, and is tried again", "error", err)
	}
	p.failed += sum(slices.Concat(stripes...)) - coded.Load()
}

// newID numbers stripes by the clock, so that a shard which has lost commands is unlikely to use an id again.
// That would only delay the freeing of pieces, since equal names of pieces still mean equal bytes.
func (c *Coder) newID() uint64 {
	c.lastStripe = max(c.lastStripe+1, uint64(min(max(time.Now().UnixMilli(), 0), placement.MaxStripe/2)))
	return c.lastStripe
}

func (p *pass) newStripe(set placement.Set, entries []*pb.Stripe_Entry) *pb.Stripe {
	p.noteUse(set.ID())
	return &pb.Stripe{
		Id: p.newID(), Shard: uint32(p.id), Set: set.ID(), Rotation: rand.Uint32N(uint32(len(set))),
		DataColumns: uint32(p.width.Data), ParityColumns: uint32(p.width.Parity), Entries: entries, Described: true,
	}
}

// encode has the store of the stripe's first slot do the work.
func (p *pass) encode(ctx context.Context, cluster *placement.Map, set placement.Set, stripe *pb.Stripe) (*pb.EncodeReply, error) {
	ctx, cancel := context.WithTimeout(ctx, encodeLimit)
	defer cancel()
	encoder := cluster.Store(set[stripe.Rotation].Members[0])
	return wire.Encode.Call(ctx, p.node, encoder.Address, &pb.EncodeRequest{
		Stripe: stripe, MapPosition: uint64(cluster.Position), Urgent: p.urgent, Busy: p.busy.Load(), Grows: p.mustLeaveRoom(),
	})
}

// mustLeaveRoom reports whether new stripes may free nothing for now, as when a backup keeps what they replace.
// A cluster that is full already has no saves to lose by them, and gets its room when the backup expires.
func (p *pass) mustLeaveRoom() bool {
	return p.growing || len(p.backups) > 0 && !p.urgent && !p.causes.full
}

// setChooser remembers which sets can take stripes under one map.
type setChooser struct {
	cluster *placement.Map
	fit     []placement.Set
}

// choose returns nil unless some set has all its columns up, and is not exposed. It avoids
// stores that are full or leaving while it can. Coding makes room, so a full cluster must not stop it.
func (c *setChooser) choose(cluster *placement.Map, width placement.Width) placement.Set {
	if cluster != c.cluster {
		var good, possible []placement.Set
		for _, set := range cluster.Sets {
			down, avoided := false, false
			for _, column := range set {
				store := cluster.Store(column.Members[0])
				down, avoided = down || store.Down, avoided || store.Full || store.Draining
			}
			if set.Width() != width || down || cluster.Exposed(set[0]) {
				continue
			}
			if possible = append(possible, set); !avoided {
				good = append(good, set)
			}
		}
		if c.cluster, c.fit = cluster, good; len(good) == 0 {
			c.fit = possible
		}
	}
	if len(c.fit) == 0 {
		return nil
	}
	return c.fit[rand.IntN(len(c.fit))]
}
