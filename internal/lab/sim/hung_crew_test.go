//go:build heavy

package sim

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
)

// The leaders stay, and commit nothing. A client that therefore cannot give up its lease must not be fenced.
// This runs in real time, since waits for a mutex stop a bubble's clock. So the cases run at once.
func TestHungDisksOfACrewFenceNobody(t *testing.T) {
	t.Parallel()
	var cases sync.WaitGroup
	defer cases.Wait()
	for name, test := range map[string]struct {
		metas int
		hung  []string
	}{
		"all":                      {3, []string{"meta0", "meta1", "meta2"}},
		"a shard's followers":      {3, []string{"meta0", "meta2"}},
		"the timeline's crew":      {6, []string{"meta0", "meta1", "meta2"}},
		"the timeline's followers": {6, []string{"meta1", "meta2"}},
	} {
		cases.Go(func() {
			t.Run(name, func(t *testing.T) {
				var hung atomic.Bool
				mended := make(chan struct{})
				mend := sync.OnceFunc(func() { close(mended) })
				defer mend()
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				s := &scene{t: t, ctx: ctx, Cluster: Start(t, Options{Metas: test.metas, Shards: 2, Stores: 3, Syncing: func(server *Server) {
					if hung.Load() && slices.Contains(test.hung, server.Name) {
						<-mended
					}
				}})}
				s.a, s.b = s.Connect("a").FS(), s.Connect("b").FS()
				s.must(s.a.Mkdir(ctx, "x", 0o755), s.a.Mkdir(ctx, "y", 0o755))
				frame, log := s.dirty("x/frame", []byte("A")), s.dirty("y/log", []byte("A"))
				s.must(s.a.Mkdir(ctx, "z", 0o755))

				hung.Store(true)
				time.AfterFunc(wire.FenceAfter+12*time.Second, mend)
				for range 2 {
					_, err := frame.Append(ctx, []byte("A"))
					s.must(err)
					_, err = log.Append(ctx, []byte("A"))
					s.must(err)
				}
				rival := make(chan error)
				go func() { rival <- s.b.Truncate(ctx, "y/log", 2) }()
				s.must(s.b.Truncate(ctx, "x/frame", 2), <-rival)
				<-mended
				s.must(frame.Close(ctx), log.Close(ctx), holds(ctx, s.b, "x/frame", "AA"), holds(ctx, s.b, "y/log", "AA"))
			})
		})
	}
}
