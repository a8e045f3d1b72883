package replica

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

func TestOnlyRotCondemnsADiskForGood(t *testing.T) {
	for reason, isRot := range map[string]bool{leftOutOfEra: false, leftOutOfRestore: false, "a table fails its checksum": true} {
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			c.commit(0, "x")
			c.crash(a)
			if err := durable.WriteFile(c.disks[a], "/data/meta/"+dataDir, damagedFile, []byte(reason)); err != nil {
				c.t.Fatal(err)
			}
			c.start(a)
			if c.verify(c.all()...); c.setAside(a) != isRot {
				c.t.Errorf("a disk that is marked %q is set aside: %v", reason, !isRot)
			}
		})
	}
}

// A release before level 3 has let a crew serve that was restored alone.
func TestARestoredCrewTakesTheRosterOfATimelineWhoseEraItIsIn(t *testing.T) {
	bubble(t, 6, 2, func(c *cluster) {
		const backup = 17
		c.seats = 3
		first, _ := roster.Found(c.names, 1, 3)
		first.Id = 1
		latest := proto.CloneOf(first)
		latest.Version++
		var era atomic.Uint64
		c.adjust = func(_ int, config *Config) {
			config.Founding = first
			config.Latest = func(context.Context) (*pb.Cluster, error) { return latest, nil }
			config.Era = func(context.Context, realm.Shard) (uint64, bool, error) { return era.Load(), true, nil }
		}
		c.start(d)
		h := c.node(d).Host
		if err := h.disk.changeIdentity(func(id *pb.MetaIdentity) error {
			id.Cluster, id.Restored, id.Era, id.Roster = 1, true, &pb.Era{Number: 1}, roster.Restored(first, backup, nil)
			return nil
		}); err != nil {
			c.t.Fatal(err)
		}
		for _, shared := range []uint64{0, backup - 1, backup + 1} {
			era.Store(shared)
			_ = h.Learn(c.t.Context(), latest)
			time.Sleep(time.Second)
			if taken := h.Roster().Version == latest.Version; taken != (shared > backup) {
				c.t.Errorf("with the shared era %d, the roster is taken: %v", shared, taken)
			}
		}
	})
}

// The timeline moves no seat while a recovery awaits acceptance, but one of an earlier release did.
func TestALeftOutDiskIsKeptThoughItsSeatWasGivenAway(t *testing.T) {
	for _, crewAnswers := range []bool{false, true} {
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			c.abandonA(func() {})
			tenure := c.node(a).identity().Tenure
			c.crash(a)
			c.start(b, cc)
			c.mustForce(b)
			c.verify(b, cc)
			next := c.changed(b, func(next *pb.Cluster) {
				next.Tenures++
				next.Metas = append(next.Metas, "D")
				next.Crews[0].Seats[a] = &pb.Seat{Address: "D", Tenure: next.Tenures}
			})
			for _, m := range []int{b, cc} {
				_ = c.node(m).Learn(c.t.Context(), next)
			}
			if !crewAnswers {
				c.net.Isolate("A")
			}
			c.start(a)
			_ = c.node(a).Learn(c.t.Context(), next)
			c.net.Heal()
			c.await("A's end", func() bool { return c.node(a).life.Err() != nil })
			c.replaceDisk(a, c.copyDisk(a))
			id, err := readIdentity(c.disks[a], "/data/meta/damaged-1")
			if err != nil || roster.Tenure(id.Roster, "A") != tenure {
				c.t.Errorf("A's data is not set aside with its seat: %v, %v", id, err)
			}
		})
	}
}
