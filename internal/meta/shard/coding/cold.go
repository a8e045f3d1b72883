package coding

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// A version stays in copies if it takes less than one part in maxSharing of its length there.
	// A thousand snapshots of a patched object share nearly all their bytes, and their pieces would not.
	maxSharing = 4
	// A ctime that is further ahead than clockSlack comes from a wrong clock, and must not keep its file young.
	clockSlack = time.Hour
	// relabelAtOnce is few enough that a commit behind the command does not notice.
	relabelAtOnce = 32
	measureLimit  = 10 * time.Second
)

// finding is an object record that needs something done.
type finding struct {
	records.ObjectRecord
	mislabelled bool          // Its version is coded, and its label does not say where.
	wait        time.Duration // Otherwise: from the start of the pass until it is cold.
}

func (p *pass) findings(ctx context.Context) iter.Seq[finding] {
	// Neighbouring records mostly have one stripe, and one file.
	var stripe *pb.Stripe
	var file *pb.Inode
	var fileOf records.ObjectRecord
	return scan(ctx, p, records.Reader.ObjectRecords, func(r records.Reader, record records.ObjectRecord) (finding, bool) {
		version := record.Version
		if version.Stripe != 0 && version.Stripe != stripe.GetId() {
			stripe = r.Stripe(version.Stripe)
		}
		switch {
		case version.Stripe != 0 && records.LiveEntry(stripe, version) != nil:
			return finding{}, false
		case r.IsCoded(version):
			return finding{ObjectRecord: record, mislabelled: true}, true
		case !p.policy.Enabled || p.width.Data == 1 || r.IsGivenUp(version): // The narrowest code saves nothing.
			return finding{}, false
		case record.Key.Ino != fileOf.Key.GetIno() || record.Born != fileOf.Born:
			file, fileOf = r.FileOf(record), record
		}
		found := finding{ObjectRecord: record}
		if age := p.began.Sub(time.Unix(0, file.GetCtime())); age > -clockSlack {
			found.wait = time.Duration(p.policy.AfterNanoseconds) - max(age, 0)
		}
		return found, file.GetLinks() > 0
	})
}

// surveyObjects mends labels, and returns how many bytes are cold and not coded.
func (p *pass) surveyObjects(ctx context.Context) (cold int64) {
	relabel := batch[*pb.ObjectKey]{size: relabelAtOnce, use: func(keys []*pb.ObjectKey) {
		p.propose(ctx, &pb.StripeCommand{What: &pb.StripeCommand_Relabel_{Relabel: &pb.StripeCommand_Relabel{Records: keys}}})
	}}
	defer relabel.flush()
	for found := range p.findings(ctx) {
		switch {
		case found.mislabelled:
			relabel.add(found.Key)
		case found.wait > 0:
			p.young.add(found.wait, int64(found.Length))
		default:
			cold += int64(found.Length)
		}
	}
	return cold
}

// codeCold takes versions in the order of their files, so that those of a stripe tend to die together.
func (p *pass) codeCold(ctx context.Context) {
	cold := batch[*pb.Stripe_Entry]{size: stripesPerWindow * p.width.Data, use: func(entries []*pb.Stripe_Entry) {
		if _, set := p.nextSet(); set == nil {
			p.failed += sum(entries)
			return
		}
		p.code(ctx, arrange(p.measure(ctx, p.codable(entries)), p.width))
	}}
	defer cold.flush()
	for found := range p.findings(ctx) {
		if !found.mislabelled && found.wait <= 0 {
			cold.add(&pb.Stripe_Entry{Version: placement.Plain(found.Version), Length: found.Length, Record: found.Key})
		}
	}
}

// codable leaves out the repeats that clones bring, and versions whose sessions have yet to settle them.
func (p *pass) codable(entries []*pb.Stripe_Entry) []*pb.Stripe_Entry {
	seen := map[[2]uint64]bool{}
	entries = slices.DeleteFunc(entries, func(entry *pb.Stripe_Entry) bool {
		key := [2]uint64{entry.Version.Session, entry.Version.Number}
		defer func() { seen[key] = true }()
		return seen[key]
	})
	all := sum(entries)
	p.shard.View(func(s State) {
		entries = slices.DeleteFunc(entries, func(entry *pb.Stripe_Entry) bool { return s.Committable(entry.Version) })
	})
	p.failed += all - sum(entries)
	return entries
}

// measure returns the versions that are worth coding, with their whole lengths. A record may name only a part.
func (p *pass) measure(ctx context.Context, entries []*pb.Stripe_Entry) (worthy []*pb.Stripe_Entry) {
	for i, size := range p.askSizes(ctx, entries) {
		switch entry := entries[i]; {
		case size.GetLength() == 0:
			p.failed += int64(entry.Length)
		case size.Share < size.Length/maxSharing:
			p.shared += int64(entry.Length)
		default:
			entry.Length = size.Length
			worthy = append(worthy, entry)
		}
	}
	return worthy
}

// askSizes asks one member of each version's group, or of the column in its label. A size is nil if that gave no answer.
func (p *pass) askSizes(ctx context.Context, entries []*pb.Stripe_Entry) []*pb.MeasureReply_Size {
	cluster, byStore := p.cluster(), map[uint32][]int{}
	for i, entry := range entries {
		members := cluster.Group(placement.Stored(entry.Version).Group).GetMembers()
		up := slices.DeleteFunc(slices.Clone(members), func(id uint32) bool { return cluster.Store(id).GetDown() })
		if len(up) > 0 {
			store := up[rand.IntN(len(up))]
			byStore[store] = append(byStore[store], i)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, measureLimit)
	defer cancel()
	sizes := make([]*pb.MeasureReply_Size, len(entries))
	var calls sync.WaitGroup
	for store, indexes := range byStore {
		calls.Go(func() {
			request := &pb.MeasureRequest{Store: store}
			for _, i := range indexes {
				request.Versions = append(request.Versions, placement.Stored(entries[i].Version))
			}
			if reply, _ := wire.Measure.Call(ctx, p.node, cluster.Store(store).GetAddress(), request); len(reply.GetSizes()) == len(indexes) {
				for j, i := range indexes {
					sizes[i] = reply.Sizes[j]
				}
			}
		})
	}
	calls.Wait()
	return sizes
}
