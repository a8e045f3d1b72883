package engine

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
)

// measuredPerProbe costs a spinning disk about a tenth of a second, and gets round 20 TB in a day.
const measuredPerProbe = 12

// Prober looks at the segments in turn, for damage that is cheap to find. A scrub would take days to get there.
type Prober struct {
	e     *Engine
	ahead []segmentID
	cut   map[segmentID]int64 // The lengths of those that it has found too short.
	pass  Pass
}

// NewProber returns one that has looked at nothing.
func (e *Engine) NewProber() *Prober { return &Prober{e: e, cut: map[segmentID]int64{}} }

// Probe measures a few segments, and returns those that have newly turned out to be short or gone, as places to scrub.
// It also reads one page of them past the kernel's cache, and fails if the disk does.
func (p *Prober) Probe() (short []ScrubPlace, failure error) {
	needed := p.next()
	read := false
	for id, end := range needed {
		var length int64
		if info, err := p.e.config.FS.Stat(p.e.segmentPath(id)); err == nil {
			length = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return short, err
		}
		if was, known := p.cut[id]; length < end && (!known || length < was) {
			p.cut[id] = length
			short = append(short, ScrubPlace{Next: uint64(placeAt(id, 0)), End: uint64(placeAt(id+1, 0))})
		}
		if length > 0 && !read {
			_, failure = p.e.readAt(id, rand.Int64N(length), 1, &p.pass)
			read = true
		}
	}
	if errors.Is(failure, fs.ErrNotExist) || errors.Is(failure, io.EOF) {
		return short, nil // It has been compacted meanwhile.
	}
	return short, failure
}

// next returns the segments whose turn it is, each with the length that the index needs of it.
func (p *Prober) next() map[segmentID]int64 {
	p.e.mu.RLock()
	defer p.e.mu.RUnlock()
	if len(p.ahead) == 0 {
		for id := range p.e.segments {
			p.ahead = append(p.ahead, id)
		}
		slices.Sort(p.ahead)
	}
	needed, count := map[segmentID]int64{}, min(len(p.ahead), measuredPerProbe)
	for _, id := range p.ahead[:count] {
		if s := p.e.segments[id]; s != nil && s.footprint() > 0 {
			needed[id] = s.needed
		}
	}
	p.ahead = p.ahead[count:]
	return needed
}
