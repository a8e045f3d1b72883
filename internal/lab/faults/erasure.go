package faults

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/realmfs/realmfs/internal/local"
)

// loseParity waits until all data is coded, and then wipes as many stores as the stripes can
// spare. The audit that follows therefore reads bytes that only decoding can give.
func (r *rig) loseParity(ctx context.Context) bool {
	var parity int
	coded := r.await(ctx, recovery, healLimit, func(ctx context.Context) error {
		status, err := r.Status(ctx)
		if err != nil {
			return err
		}
		if parity = status.Erasure.ParityPieces; !status.Healthy || status.CodingBacklog+status.TrimBacklog > 0 || status.Erasure.Stripes == 0 {
			return fmt.Errorf("there are %d stripes, %d bytes are still to be coded and %d records to be trimmed: %q",
				status.Erasure.Stripes, status.CodingBacklog, status.TrimBacklog, status.Problems)
		}
		r.say("all data is in %d stripes; wiping %d stores", status.Erasure.Stripes, parity)
		return nil
	})
	if !coded {
		return false
	}
	wiped := shuffled(rand.New(rand.NewPCG(r.config.Seed, 1)), r.Nodes(local.Store))[:parity]
	r.each(wiped, r.Kill)
	r.each(wiped, r.disks.wipe)
	r.each(wiped, func(node local.Node) error { r.revive(ctx, node); return nil })
	return true
}
