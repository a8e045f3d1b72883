package timeline

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
)

// maxBrowsing is how many such reads one client credential may have running. Its others wait.
const maxBrowsing = 2

// browse runs a read that a client can make long, as a page whose every line takes a climb through
// thousands of directories. It gets a frozen state, so that commands go on meanwhile.
func (l *leader) browse(ctx context.Context, read func(state pebble.Reader)) error {
	return l.browseAfter(ctx, func() {}, read)
}

// browseAfter first runs glance in a View of the same state, for what only the Machine has.
func (l *leader) browseAfter(ctx context.Context, glance func(), read func(state pebble.Reader)) error {
	if caller := wire.Caller(ctx); !wire.Trusted(caller) {
		end, err := wire.BeginSearch(ctx, func() (func(), error) { return l.awaitBrowsing(ctx, caller.Serial) })
		if err != nil {
			return err
		}
		defer end()
	}
	var frozen *kv.State
	l.group.View(func(state pebble.Reader) {
		glance()
		frozen = state.(*kv.State).Freeze()
	})
	read(frozen)
	if err := frozen.Close(); err != nil {
		return err
	}
	if l.ctx.Err() != nil { // A follower's state may be replaced, and that reaches even what is frozen.
		return wire.Unavailable("the timeline's leader has changed")
	}
	return ctx.Err()
}

func (l *leader) awaitBrowsing(ctx context.Context, serial uint64) (leave func(), _ error) {
	line, _ := l.browsing.LoadOrStore(serial, make(chan struct{}, maxBrowsing))
	turn := line.(chan struct{})
	select {
	case turn <- struct{}{}:
		return func() { <-turn }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
