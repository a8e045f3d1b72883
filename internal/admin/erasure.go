package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// ErasurePolicy is what an operator has decided about erasure coding.
type ErasurePolicy struct {
	Enabled      bool    `json:"enabled"`
	AfterSeconds float64 `json:"after_seconds"`
	// DataPieces and ParityPieces are the width of new stripes, or 0 if coding was never enabled.
	// A stripe survives the loss of as many failure domains as it has parity pieces.
	DataPieces   int `json:"data_pieces"`
	ParityPieces int `json:"parity_pieces"`
	Domains      int `json:"failure_domains"`
	// BestWidth is what enabling would choose now, such as "10+3", or empty if there are too few domains.
	BestWidth string `json:"best_width"`
	// NarrowedTo is the width that stripes have instead, while too few failure domains are left. Otherwise it is empty.
	NarrowedTo string `json:"narrowed_to,omitempty"`
}

// Width returns the width of new stripes.
func (p ErasurePolicy) Width() placement.Width {
	return placement.Width{Data: p.DataPieces, Parity: p.ParityPieces}
}

// ErasureReport is how far erasure coding has got.
type ErasureReport struct {
	ErasurePolicy
	Stripes     uint64 `json:"stripes"`
	CodedBytes  uint64 `json:"coded_bytes"` // Of the versions that files and snapshots have in stripes.
	ParityBytes uint64 `json:"parity_bytes"`
	DeadBytes   uint64 `json:"dead_bytes"` // Of deleted versions that their stripes still need.
	// SharedBytes is the cold data that stays in three copies, because it takes less room so. One copy is counted.
	SharedBytes uint64 `json:"shared_bytes"`
	// ExposedBytes can still be read, but their stripes lack pieces that were given up. A shard that has yet to look adds 1.
	ExposedBytes uint64 `json:"exposed_bytes"`
	// Survives is how many more failure domains all coded data can lose, going by where its pieces are now.
	Survives int `json:"survives_domains"`
}

func policyOf(cluster *placement.Map) ErasurePolicy {
	width := placement.WidthOf(cluster.Coding)
	best, domains := cluster.BestWidth()
	policy := ErasurePolicy{
		Enabled: cluster.Coding.GetEnabled(), AfterSeconds: time.Duration(cluster.Coding.GetAfterNanoseconds()).Seconds(),
		DataPieces: width.Data, ParityPieces: width.Parity, Domains: domains,
	}
	if best.Data > 0 {
		policy.BestWidth = best.String()
	}
	if narrowed := cluster.CodeWidth(); narrowed != width {
		policy.NarrowedTo = narrowed.String()
	}
	return policy
}

// EnableErasure has data coded once it has been unchanged for some time, at the best width that the failure domains allow.
func EnableErasure(ctx context.Context, network wire.Network, metas []string, after time.Duration) (ErasurePolicy, error) {
	return setCoding(ctx, network, metas, &pb.SetCodingRequest{Enabled: true, AfterNanoseconds: int64(after)}, func(p ErasurePolicy) bool {
		return p.Enabled && p.AfterSeconds == after.Seconds() && p.Width().String() == p.BestWidth
	})
}

// DisableErasure has no more data coded. What is coded stays so.
func DisableErasure(ctx context.Context, network wire.Network, metas []string) (ErasurePolicy, error) {
	return setCoding(ctx, network, metas, &pb.SetCodingRequest{}, func(p ErasurePolicy) bool { return !p.Enabled })
}

// setCoding asks until the map shows the change, since another change can overtake it.
func setCoding(ctx context.Context, network wire.Network, metas []string, request *pb.SetCodingRequest, done func(ErasurePolicy) bool) (ErasurePolicy, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return ErasurePolicy{}, err
	}
	for {
		whole, err := ask(ctx, router, wire.SetCoding, realm.Timeline, request)
		if policy := policyOf(new(placement.Map).With(whole)); err != nil || done(policy) {
			return policy, err
		}
	}
}

// addCoding takes one shard's status.
func (r *Report) addCoding(status *pb.CodingStatus) {
	totals := status.GetTotals()
	r.stripes = append(r.stripes, status)
	r.CodingBacklog += status.GetBacklog()
	r.BackupBytes += uint64(totals.GetBackupBytes())
	r.Erasure.Stripes += uint64(totals.GetStripes())
	r.Erasure.CodedBytes += uint64(totals.GetLiveBytes())
	r.Erasure.ParityBytes += uint64(totals.GetParityBytes())
	r.Erasure.DeadBytes += uint64(totals.GetDeadBytes())
	r.Erasure.SharedBytes += status.GetSharedBytes()
	r.Erasure.ExposedBytes += status.GetExposedBytes()
}

// setsInUse returns those that hold data, or are to get some.
func (r *Report) setsInUse(cluster *placement.Map) []placement.Set {
	stores, width := r.storesByID(), cluster.CodeWidth()
	idle := cluster.Idle(func(id uint32) *pb.StoreStatus { return stores[id].status })
	return slices.DeleteFunc(slices.Clone(cluster.Sets), func(set placement.Set) bool {
		// The stores also keep what is left of stripes that have been given up. Only the shards can tell those apart.
		return idle[set.ID()] || r.MetadataAnswered() && set.Width() != width && !mayHaveStripes(r.stripes, set)
	})
}

// mayHaveStripes takes what all shards have said. One that has nothing coded says nil.
func mayHaveStripes(shards []*pb.CodingStatus, set placement.Set) bool {
	return slices.ContainsFunc(shards, func(status *pb.CodingStatus) bool {
		_, listed := slices.BinarySearch(status.GetSets(), set.ID())
		return listed || status != nil && !status.SetsKnown
	})
}

// explainSets says what silent stores, crowded failure domains and lost pieces mean for coded data.
func (s *survey) explainSets(cluster *placement.Map) {
	stores, sets := s.storesByID(), s.setsInUse(cluster)
	answers := func(_ *pb.Group, id uint32) bool { return stores[id].State != Silent }
	whole := func(column *pb.Group, id uint32) bool { return stores[id].holdsAll(column) }
	var degraded, unreadable, exposed, moving int
	s.Erasure.Survives = cluster.CodeWidth().Parity
	for _, set := range sets {
		s.Erasure.Survives = min(s.Erasure.Survives, max(cluster.Margin(set[0], whole).Domains, 0))
		if cluster.Margin(set[0], answers).Stores < 0 {
			unreadable++
		} else if slices.ContainsFunc(set, func(column *pb.Group) bool { return !answers(column, column.Members[0]) }) {
			degraded++
		}
		if cluster.Exposed(set[0]) {
			exposed++
		}
	}
	for _, column := range slices.Concat(cluster.Sets...) {
		if len(column.Former) == 0 {
			continue
		}
		if s.MovingGroups++; !cluster.Narrow(column) { // A narrow one keeps its former members even if nothing moves.
			moving++
		}
	}
	some := func(count int, trouble Trouble) {
		if trouble.What = fmt.Sprintf("%d of %d sets of coded data %s", count, len(sets), trouble.What); count > 0 {
			s.Ill(trouble)
		}
	}
	some(unreadable, Trouble{
		What: "lack more stores than they have parity", Response: "reads of what those stores hold wait until some are back",
		Advice: "bring those stores back at once, and do not wipe their disks",
	})
	some(degraded, Trouble{What: "lack some of their stores", Response: "what those hold is rebuilt from the others as it is read"})
	some(exposed, Trouble{
		What:     "span too few failure domains, and survive fewer losses than they have parity",
		Response: "they move as soon as a store in another domain is up and has room; without such a domain, their data moves to a narrower code",
		Advice:   "if this lasts, start or add stores in other domains, or make room; stripes that only backups need stay until those expire",
	})
	if s.Erasure.ExposedBytes > 0 {
		s.Erasure.Survives = 0
		s.Ill(Trouble{
			What:     "some coded data may have no parity left, since pieces of its stripes have been given up",
			Response: "it moves to new stripes",
			Advice:   "stop no store meanwhile; if this lasts, start the stores that are down, or make room",
		})
	}
	if moving > 0 {
		s.awaits("%d columns of coded data are being repaired or moved", moving)
	}
}
