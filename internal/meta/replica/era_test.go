package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (c *cluster) mustForce(m int) {
	c.t.Helper()
	c.expectWaiting(m, "force")
	if _, err := c.force(m, true); err != nil {
		c.t.Fatal(err)
	}
}

func TestR15ADiskThatAnEraDidNotKeepNeverVotesInIt(t *testing.T) {
	// A was replaced by an empty stand-in, and C by its backup.
	for _, returning := range []int{a, cc} {
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			c.commit(0, "everywhere")
			c.awaitEqualLogs()
			backup := c.copyDisk(cc)
			for range 4 { // The lost history has the higher terms.
				c.commit(0, "lost")
				c.crash(c.all()...)
				c.up()
			}
			c.crash(c.all()...)
			c.confirmed[0] = map[uint64]string{1: "everywhere"}
			clear(c.leaders) // Terms are used again.
			own := c.disks[returning]
			c.replaceDisk(a, nil)
			c.replaceDisk(cc, backup)
			c.mustForce(a)
			c.awaitHealthy(a, cc)
			c.replaceDisk(b, nil)
			c.commit(0, "since the recovery")
			c.verify(c.all()...)

			c.replaceDisk(returning, own)
			select {
			case <-c.node(returning).ended:
			case <-time.After(time.Minute):
				c.t.Fatalf("%s goes on with its old disk", c.names[returning])
			}
			if err := c.node(returning).err; !errors.Is(err, ErrDamaged) {
				c.t.Fatal(err)
			}
			c.crash(returning)
			c.start(returning)
			c.verify(c.all()...)
		})
	}
}

func TestAKeptMemberThatRestartsBeforeItHearsOfTheEraKeepsItsData(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "x")
		c.awaitEqualLogs()
		c.crash(c.all()...)
		c.replaceDisk(a, nil)
		c.start(cc)
		forcer := c.node(a)
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			begun := call.From != "client" && forcer.identity().Era != nil
			return simnet.Fate{DropRequest: begun, DropReply: begun}
		})
		c.mustForce(a)
		c.crash(cc)
		if forcer.identity().Era == nil || c.storedEra(cc) != 0 {
			c.t.Fatal("only A should know the era yet")
		}
		c.net.SetHook(nil)
		c.start(cc)
		c.verify(a, cc)
	})
}

func (c *cluster) storedEra(m int) uint64 {
	id, err := readIdentity(c.disks[m], "/data/meta/"+dataDir)
	if err != nil {
		c.t.Fatal(err)
	}
	return id.Era.GetNumber()
}

func TestNothingIsFoundedBesideDataThatWasSetAside(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "x")
		_ = c.node(b).disk.condemn("a test said so")
		c.crash(c.all()...)
		c.replaceDisk(a, nil)
		c.replaceDisk(cc, nil)
		c.start(b)
		c.expectWaiting(a, "damaged-N")
	})
}

func TestTwoMembersThatAreForcedAtOnceEndInOneEra(t *testing.T) {
	for apart := time.Duration(0); apart < 2*time.Millisecond; apart += 250 * time.Microsecond {
		bubble(t, 3, 1, func(c *cluster) {
			c.up()
			c.commit(0, "x")
			c.awaitEqualLogs()
			c.crash(c.all()...)
			c.replaceDisk(a, nil)
			c.start(cc)
			c.expectWaiting(a, "force")
			c.expectWaiting(cc, "force")
			c.net.SetConditions(simnet.Conditions{Delay: 200 * time.Microsecond})
			second := make(chan error)
			time.AfterFunc(apart, func() { _, err := c.force(cc, true); second <- err })
			_, err := c.force(a, true)
			if other := <-second; err != nil && other != nil {
				c.t.Fatal(err, other)
			}
			c.verify(a, cc)
		})
	}
}

// The first force has given the stand-in the cluster's id, but it has yet to get any data.
func TestEmptyStandInsCannotBeForcedToAbandonTheOnlyData(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		c.up()
		c.commit(0, "x")
		c.awaitEqualLogs()
		c.crash(c.all()...)
		c.replaceDisk(a, nil)
		c.replaceDisk(b, nil)
		c.start(cc)
		forcer := c.node(a)
		c.net.SetHook(func(call simnet.Call) simnet.Fate {
			cut := (call.From == "C" || call.To == "C") && forcer.identity().Era != nil
			return simnet.Fate{DropRequest: cut, DropReply: cut}
		})
		c.mustForce(a)
		c.expectWaiting(a, "an answer from C")
		if _, err := c.force(a, true); err == nil {
			c.t.Fatal("the empty members were forced to do without C")
		}
		c.net.SetHook(nil)
		c.verify(c.all()...)
	})
}

func TestOneForceAtTheSurvivorFreesItsEmptyStandIns(t *testing.T) {
	for _, standIns := range [][]int{{a}, {a, b}} {
		bubble(t, 2*len(standIns)+1, 1, func(c *cluster) {
			c.up()
			c.commit(0, "x")
			c.awaitEqualLogs()
			c.crash(c.all()...)
			for _, m := range standIns {
				c.replaceDisk(m, nil)
			}
			c.start(cc)
			if err := c.node(cc).disk.changeIdentity(func(id *pb.MetaIdentity) error { id.FirstFormat = 5; return nil }); err != nil {
				c.t.Fatal(err)
			}
			c.mustForce(cc)
			c.verify(append(standIns, cc)...)
			for _, m := range standIns {
				if format := c.node(m).identity().FirstFormat; format != 5 {
					c.t.Errorf("%s takes the crew's first format to be %d", c.names[m], format)
				}
			}
		})
	}
}
