package tree

import (
	"context"
	"slices"
)

// guess is a stat that runs beside a lookup. A directory on another shard than its name would otherwise take two round trips in a row.
type guess struct {
	id      ID
	done    chan struct{}
	inPlace bool // The directory had that name when its shard answered, so both answers fit one moment.
}

// beginGuess returns nil unless a name has last led to a live directory on another shard, and no lease can spare the calls.
func (t *Tree[I]) beginGuess(ctx context.Context, at Name, want Intent[I]) (_ *guess, end func()) {
	id, known := t.hints[at]
	if t.config.ReadLeases || want.Pin || !known || !id.IsDir() || id.Snapshot != 0 || id.Shard() == at.Dir.Shard() {
		return nil, func() {}
	}
	g := &guess{id: id, done: make(chan struct{})}
	ctx, end = context.WithCancel(ctx)
	t.host.Go(func(context.Context) {
		defer close(g.done)
		_ = t.Stat(ctx, id, Intent[I]{Use: func(n I) { // After an error the lookup asks again.
			record := n.committed().record
			g.inPlace = slices.Contains(record.Parents, at.Dir.Ino) && string(record.Name) == at.Name
		}})
	})
	return g, end
}

// useGuess shows the directory to a function, if the guess was right.
func (t *Tree[I]) useGuess(ctx context.Context, g *guess, found uint64, use func(I)) bool {
	return g != nil && g.id.Ino == found && t.host.Await(ctx, g.done) == nil && g.inPlace && t.UseIfRecent(g.id, use)
}
