package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/level"
)

func TestAnUnknownCommandStopsAMemberAndIsNoDamage(t *testing.T) {
	bubble(t, 3, 2, func(c *cluster) {
		c.adjust = func(m int, config *Config) {
			machine := config.Machine
			config.Machine = func(g *Group) Machine {
				l := machine(g).(*ledger)
				l.outdated = m == 2
				return l
			}
		}
		c.up()
		for _, command := range []string{"before", "new", "after"} {
			c.commit(0, command)
		}
		<-c.node(2).ended
		if _, ok := errors.AsType[*level.UnknownError](c.node(2).err); !ok || errors.Is(c.node(2).err, ErrDamaged) {
			c.t.Errorf("it stopped with %v", c.node(2).err)
		}
		if applied := c.commands(2, 0); !slices.Equal(applied, []string{"before"}) {
			c.t.Errorf("it has applied %q", applied)
		}
		c.crash(2)
		c.adjust = nil
		c.start(2)
		c.verify(c.all()...)
		if _, err := c.disks[2].Stat("/data/meta/damaged-1"); err == nil {
			c.t.Error("its data was set aside")
		}
	})
}
