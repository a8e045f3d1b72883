package replica

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/process/machine"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// unpackedPerStored is about how much larger the state's blocks are in the cache than on the disk.
	unpackedPerStored = 4
	measureStateEvery = time.Minute
)

// stateCacheBytes is an eighth of the memory. That leaves room for other nodes
// on the machine, and for the kernel's cache, which holds the blocks compressed.
func stateCacheBytes() int64 { return max(machine.Memory()/8, 192<<20) }

// Prefetch lets a function read the state as the disk has it, a few seconds behind, under no lock. What it
// reads is then in the cache, so a View or a command that needs it does not hold up the whole group
// while the disk seeks. The function is not called while the state fits into the cache.
func (g *Group) Prefetch(read func(state pebble.Reader)) {
	if d := g.host.disk; d.exceedsCache.Load() {
		read(d.state)
	}
}

func (h *Host) keepMeasuringState() {
	for pause := time.Duration(0); wire.Sleep(h.life, pause) == nil; pause = measureStateEvery {
		h.disk.measureState(stateCacheBytes())
	}
}

func (d *disk) measureState(cacheBytes int64) {
	d.exceedsCache.Store(d.state.Metrics().Total().TablesSize*unpackedPerStored > cacheBytes)
}
