package shard

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// While clients commit on this node, trimming rests this many times as long as it
	// works, for each of the node's shards that is being trimmed.
	trimRest = 6
	// trimLead is how many records trimming visits for each old version that is made
	// meanwhile. It visits most of them once or twice, so this keeps it ahead.
	trimLead = 3
	// maxTrim bounds a command that has to keep up with them.
	maxTrim = 16 * trimBudget
)

// nodeLoad sums up a node's shards, those that it follows too: they share its disk and CPU.
type nodeLoad struct {
	commits  uint64
	trimming int
}

func (d *Dispatcher) load() (sum nodeLoad) {
	for _, s := range d.shards.Range {
		m := s.(*Service).machine
		if sum.commits += m.commits.Load(); m.trimming.Load() {
			sum.trimming++
		}
	}
	return sum
}

// trimPace sets how hard a shard trims: flat out while nobody commits, else
// gently, but always faster than clients make old versions.
type trimPace struct {
	commits   uint64
	committed time.Time // When that count last moved.
	kept      int
}

// next takes in the node's load and the count of old versions. It returns the size of the
// next command, and for how many times its duration to rest after it.
func (p *trimPace) next(load nodeLoad, kept int) (records, rest int) {
	if load.commits != p.commits {
		p.commits, p.committed = load.commits, time.Now()
	}
	records, p.kept = min(max(trimLead*(kept-p.kept), trimBudget), maxTrim), kept
	if records > trimBudget || time.Since(p.committed) > tick {
		return records, 0
	}
	return records, trimRest * max(load.trimming, 1)
}

func (l *leader) trim() {
	l.everyTick(func() {
		needed, kept := l.trimState()
		for pace := (trimPace{kept: kept}); needed; needed, kept = l.trimState() {
			records, rest := pace.next(l.load(), kept)
			if l.paced(&pb.ShardCommand{What: &pb.ShardCommand_Trim{Trim: uint32(records)}}, rest) != nil {
				return
			}
		}
	})
}

func (l *leader) trimState() (needed bool, kept int) {
	l.group.View(func(pebble.Reader) { needed, kept = l.machine.records.NeedsTrim(), l.machine.records.Kept() })
	return needed, kept
}
