//go:build heavy

package sim

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestAPinOutlivesAFenceByAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := supervised{scene: &scene{Cluster: Start(t, Options{Metas: 1, Shards: 1, Stores: 3}), t: t, ctx: t.Context()}}
		s.boss = s.Connect("boss")
		var nodes []*client.Client
		var pinned []client.Node
		for _, name := range []string{"fenced", "vanished", "unmounted"} {
			s.must(s.boss.FS().Mkdir(s.ctx, name, 0o755))
			c := s.Connect(name)
			top, _ := s.pin(c, name)
			nodes, pinned = append(nodes, c), append(pinned, top)
		}
		_, release := s.pin(nodes[0], "")
		s.fence(nodes[0])
		s.Crash("vanished", nodes[1])
		s.must(nodes[2].Close(s.ctx), s.boss.Close(s.ctx))
		release()
		time.Sleep(wire.PinGrace)
		s.wantPins(pinned[:2]...)
		time.Sleep(2 * wire.FenceAfter)
		s.wantPins(pinned[0])
	})
}
