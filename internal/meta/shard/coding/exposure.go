package coding

import (
	"maps"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// exposure is what the map cannot tell about the safety of a shard's stripes. Each pass finds it out.
type exposure struct {
	bytes  int64           // Those that can be read, in stripes that lack a piece for good.
	sets   map[uint32]bool // Those with stripes from which anything can be read. Nil until a pass has looked.
	losses uint64          // How many versions had been given up when that pass began.
}

// describe says nothing reassuring if more may have been given up, or found, since the pass.
func (e exposure) describe(s State, status *pb.CodingStatus) {
	status.SetsKnown, status.Sets = e.sets != nil && s.Losses() == e.losses, slices.Sorted(maps.Keys(e.sets))
	if s.Losses() == 0 || s.StripeTotals().Stripes == 0 {
		return
	}
	if status.ExposedBytes = uint64(e.bytes); !status.SetsKnown {
		status.ExposedBytes = max(status.ExposedBytes, 1)
	}
}

// noteExposure believes only a pass that has done all its work so far.
func (p *pass) noteExposure(bytes int64, sets map[uint32]bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failed == 0 {
		p.exposure = exposure{bytes, sets, p.causes.givenUp}
	}
}

// noteUse comes before a stripe is made in a set.
func (c *Coder) noteUse(set uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.exposure.sets != nil {
		c.exposure.sets[set] = true
	}
}
