package farm

import (
	"math/rand/v2"
	"time"

	"github.com/realmfs/realmfs/internal/lab/history"
)

const (
	// A large frame has from minLarge to maxLarge pieces, and each is one write.
	pieceCells         = 1 << 20 / history.CellSize
	minLarge, maxLarge = 10, 30
	// largeStay is how long a large frame stays in its shot, so that some snapshots hold it and the disks do not fill.
	largeStay = 10 * time.Second
)

// saveLargeAll gives each large frame a writer of its own.
func (p *player) saveLargeAll(random *rand.Rand) {
	for i, phase := range p.Phases {
		for due := range p.arrivals(random, i, p.share(i, phase.Large)) {
			pieces := minLarge + random.IntN(maxLarge-minLarge+1)
			if p.until(due) && !p.away(p.index, due, due.Add(largeStay)) {
				p.tasks.Go(func() { p.saveLarge(pieces, due) })
			}
		}
	}
}

func (p *player) saveLarge(pieces int, due time.Time) {
	w := p.newWriter()
	name := w.own("large")
	w.open(history.Rewrite, name)
	for piece := range pieces {
		w.write(piece*pieceCells, pieceCells)
	}
	w.close()
	p.done(opLarge, due, !w.failed)
	// The last ones stay, because nothing may change while the live tree is read at the end.
	if gone := due.Add(largeStay); gone.Before(p.end()) && p.until(gone) {
		w.unlink(name)
	}
}
