package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/tracker"

	"github.com/realmfs/realmfs/internal/wire"
)

const handOverPollEvery = 5 * time.Millisecond

// HandOver has other members lead this one's groups, so that stopping it costs no
// election. It returns once they do, or nobody is there to take them, or the context ends.
func (h *Host) HandOver(ctx context.Context) {
	passing := map[*Group]bool{} // Belongs to the loop.
	step := func() (done bool) {
		h.leaving, done = true, true
		for _, g := range h.groups {
			if g.reign == nil {
				// Until it knows the heir, it cannot send callers there.
				done = done && (!passing[g] || g.leader.Load() != 0)
				continue
			}
			g.eachLiveFollower(func(member, tracker.Progress) { done = false })
			if !passing[g] { // Ticks make the later tries.
				passing[g] = true
				g.balance()
				g.touch()
			}
		}
		return done
	}
	for {
		if done, err := inLoop(ctx, h, step); done || err != nil || wire.Sleep(ctx, handOverPollEvery) != nil {
			return
		}
	}
}
