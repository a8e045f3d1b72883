package replica

import (
	"errors"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// unreadable returns, for each member, a pattern of files that it cannot read until it has set them aside.
func (c *cluster) unreadable() []atomic.Pointer[string] {
	patterns := make([]atomic.Pointer[string], len(c.names))
	c.onDisk(func(m int, op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && op.Path == "/data/meta/raft" {
			patterns[m].Store(nil)
		}
		if pattern := patterns[m].Load(); pattern != nil && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			if matches, _ := path.Match("/data/meta/raft/"+*pattern, op.Path); matches {
				return syscall.EIO
			}
		}
		return nil
	})
	return patterns
}

// The timeline cannot name the crew, since it waits for this member, and the first roster is out of date.
func TestAnUnreadableIdentityDoesNotStopAColdStartAfterASeatHasMoved(t *testing.T) {
	for name, who := range map[string]struct{ victim, other int }{"a founder": {cc, d}, "the heir": {d, cc}} {
		t.Run(name, func(t *testing.T) {
			bubble(t, 4, 1, func(c *cluster) {
				patterns := c.unreadable()
				c.crewOf(3)
				c.succeed(a, d)
				c.crash(a)
				c.verify(b, cc, d)
				time.Sleep(time.Second)
				latest := c.node(b).Roster()
				c.crash(b, cc, d)
				patterns[who.victim].Store(new(identityFile))
				c.start(b, who.other, who.victim)
				if who.victim == d { // An empty node that is no founder asks for the roster.
					_ = c.node(d).Learn(c.t.Context(), latest)
					c.awaitReseated(d)
					c.crash(d)
					c.start(d)
				}
				c.verify(b, cc, d)
			})
		})
	}
}

func TestAFailedStartLeavesUnreadableDataWhole(t *testing.T) {
	for _, pattern := range []string{"identity", "synced", "log/*.log", "log/MANIFEST*", "state/MANIFEST*", "state/*.sst"} {
		t.Run(pattern, func(t *testing.T) {
			bubble(t, 3, 1, func(c *cluster) {
				patterns := c.unreadable()
				c.up()
				c.fill(0, 100, 100)
				c.awaitEqualLogs()
				if err := c.node(cc).flush(c.t.Context(), c.node(cc).groups...); err != nil {
					c.t.Fatal(err)
				}
				c.crash(b, cc)
				patterns[cc].Store(&pattern)
				config, _ := c.config(cc)
				if h, err := Open(config); err == nil {
					c.t.Fatalf("C has started (closing it: %v)", h.Close())
				}
				patterns[cc].Store(nil)
				c.start(cc, b)
				if c.verify(c.all()...); c.setAside(cc) {
					c.t.Error("C has given up its data")
				}
			})
		})
	}
}

func TestARefusedReadDoesNotSaveADiskThatARecoveryLeftOut(t *testing.T) {
	bubble(t, 3, 1, func(c *cluster) {
		patterns := c.unreadable()
		c.up()
		c.abandonA(func() {})
		patterns[a].Store(new(markFile))
		if _, err := c.node(a).disk.readFile(markFile); !errors.Is(err, errUnreadable) {
			c.t.Fatal(err)
		}
		patterns[a].Store(nil)
		c.start(b)
		c.await("A's end", func() bool { return c.node(a).life.Err() != nil })
		c.replaceDisk(a, c.copyDisk(a))
		if !c.setAside(a) {
			c.t.Error("A has forgotten that it was left out")
		}
	})
}

func TestARefusedReadIsNoLossOfALegacy(t *testing.T) {
	bubble(t, 4, 1, func(c *cluster) {
		patterns := c.unreadable()
		c.crewOf(3)
		request := &pb.LegacyRequest{Tenure: c.node(a).identity().Tenure, Roster: c.changed(a, func(next *pb.Cluster) {
			next.Tenures++
			next.Metas = append(next.Metas, "D")
			next.Crews[0].Seats[a] = &pb.Seat{Address: "D", Tenure: next.Tenures, Source: "A", Formers: []uint64{next.Crews[0].Seats[a].Tenure}}
		})}
		_ = c.node(a).Learn(c.t.Context(), request.Roster)
		c.awaitReseated(a)
		c.crash(a)
		c.start(a)

		patterns[a].Store(new("former-*/identity"))
		if _, err := askLegacy.Call(c.t.Context(), c.client, "A", request); !wire.Is(err, pb.Failure_UNAVAILABLE) {
			c.t.Errorf("the heir is not told to try again: %v", err)
		}
		patterns[a].Store(nil)
		legacy, err := askLegacy.Call(c.t.Context(), c.client, "A", request)
		if legacy.GetIdentity() == nil {
			c.t.Fatalf("the legacy is gone: %v", err)
		}

		piece := &pb.LegacyPieceRequest{Run: legacy.Run, Tenure: request.Tenure, Name: markFile, Length: stampSize}
		patterns[a].Store(new("former-*/" + markFile))
		if _, err := askPiece.Call(c.t.Context(), c.client, "A", piece); !wire.Is(err, pb.Failure_UNAVAILABLE) {
			c.t.Errorf("the heir is not told to ask for the piece again: %v", err)
		}
		patterns[a].Store(nil)
		if _, err := askPiece.Call(c.t.Context(), c.client, "A", piece); err != nil {
			c.t.Errorf("the piece is gone: %v", err)
		}
		piece.Length++
		if _, err := askPiece.Call(c.t.Context(), c.client, "A", piece); !wire.Is(err, pb.Failure_REFUSED) {
			c.t.Errorf("the heir is to wait for the end of a file that is too short: %v", err)
		}
	})
}

// A bad sector is a reason to drain a meta, and its seat moves only once the spare has copied ahead.
func TestAnUnreadableTableDoesNotHoldUpADrain(t *testing.T) {
	bubble(t, 4, 1, func(c *cluster) {
		patterns := c.unreadable()
		c.crewOf(3)
		c.fillWithNoise(10, pieceBytes)
		c.await("tables", func() bool { return c.status(a).Groups[0].LogBytes < chunkBytes })
		time.Sleep(time.Minute) // Until it has no reason to read them itself.
		patterns[a].Store(new("state/*.sst"))
		c.start(d)
		_ = c.node(d).Learn(c.t.Context(), c.node(a).Roster())
		c.node(d).CopyAhead(c.node(a).Roster().Crews[0].Seats[a])
		c.await("the copy", func() bool { _, done := c.node(d).Copying(); return done })
	})
}

// The other founders have gone, so it knows nobody whom it could ask. Their heirs cannot serve without it.
func TestTheLastFounderRefillsFromThoseThatPollIt(t *testing.T) {
	bubble(t, 5, 1, func(c *cluster) {
		c.crewOf(3)
		c.commit(0, "x")
		c.succeed(a, d)
		c.crash(a)
		c.verify(b, cc, d)
		c.succeed(b, e)
		c.crash(b)
		c.verify(cc, d, e)
		_ = c.node(cc).disk.condemn("a test said so")
		c.crash(cc, d)
		c.start(cc, d)
		c.verify(cc, d, e)
	})
}
