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
	r.CodingBacklog += status.GetBacklog()
	r.BackupBytes += uint64(totals.GetBackupBytes())
	r.Erasure.Stripes += uint64(totals.GetStripes())
	r.Erasure.CodedBytes += uint64(totals.GetLiveBytes())
	r.Erasure.ParityBytes += uint64(totals.GetParityBytes())
	r.Erasure.DeadBytes += uint64(totals.GetDeadBytes())
	r.Erasure.SharedBytes += status.GetSharedBytes()
}

// explainSets says what silent stores and crowded failure domains mean for coded data.
func (s *survey) explainSets(cluster *placement.Map) {
	silent := map[uint32]bool{}
	for _, store := range s.Stores {
		silent[store.ID] = store.State == Silent
	}
	var degraded, unreadable, narrow, moving int
	for _, set := range cluster.Sets {
		lacking := 0
		for _, column := range set {
			if silent[column.Members[0]] {
				lacking++
			}
			if len(column.Former) == 0 {
				continue
			}
			if s.MovingGroups++; !cluster.Narrow(column) { // A narrow one keeps its former members even if nothing moves.
				moving++
			}
		}
		if lacking > set.Width().Parity {
			unreadable++
		} else if lacking > 0 {
			degraded++
		}
		if slices.ContainsFunc(set, cluster.Narrow) {
			narrow++
		}
	}
	some := func(count int, trouble Trouble) {
		if trouble.What = fmt.Sprintf("%d of %d sets of coded data %s", count, len(cluster.Sets), trouble.What); count > 0 {
			s.Ill(trouble)
		}
	}
	some(unreadable, Trouble{
		What: "lack more stores than they have parity", Response: "reads of what those stores hold wait until some are back",
		Advice: "bring those stores back at once, and do not wipe their disks",
	})
	some(degraded, Trouble{What: "lack some of their stores", Response: "what those hold is rebuilt from the others as it is read"})
	some(narrow, Trouble{
		What: "span too few failure domains", Response: "they move as soon as a store in another domain is up and has room",
		Advice: "if this lasts, start or add stores in the other domains",
	})
	if moving > 0 {
		s.awaits("%d columns of coded data are being repaired or moved", moving)
	}
}
