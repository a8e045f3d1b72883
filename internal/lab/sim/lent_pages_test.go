package sim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
)

// mapper returns a client whose reclaims run a function, and a file of it that could be mapped for writing.
func (s supervised) mapper(name string, drop func(context.Context)) (*client.Client, *client.File) {
	c := s.Connect(name)
	c.OnReclaim(func(ctx context.Context, _ client.Node) { drop(ctx) })
	file := s.mapFile(c, "x/f")
	file.MappedBy(7)
	return c, file
}

func (s supervised) pauseFor(d time.Duration, nodes ...string) {
	for _, node := range nodes {
		s.Net.Pause(node)
		time.AfterFunc(d, func() { s.Net.Resume(node) })
	}
}

func TestOnlyASilentHolderLeavesAFillWithoutTheLease(t *testing.T) {
	for name, away := range map[string]func(supervised) []string{
		"stores": func(s supervised) []string { return Names(s.Stores) },
		"metas":  func(s supervised) []string { return Names(s.Metas) },
		"holder": func(supervised) []string { return []string{"rival"} },
	} {
		t.Run(name, func(t *testing.T) {
			supervise(t, func(s supervised) {
				s.write("x/f", "old")
				c, file := s.mapper("mapper", func(context.Context) {})
				s.rival()
				s.dirty("x/f", []byte("new"))
				s.pauseFor(20*time.Second, away(s)...)
				began := time.Now()
				s.must(file.BeginFill(s.ctx, nil))
				defer file.EndFill()
				if took, unleased := time.Since(began), c.HasUnleasedPages(file.Node()); unleased != (name == "holder") || unleased && took >= 5*time.Second {
					t.Errorf("the fill began after %v; without the lease: %v", took, unleased)
				}
			})
		})
	}
}

func TestOnlyTimeInWhichTheServersWorkEndsAReclaim(t *testing.T) {
	for _, outage := range []time.Duration{0, 40 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			supervise(t, func(s supervised) {
				s.write("x/f", "old")
				c, file := s.mapper("mapper", func(ctx context.Context) { <-ctx.Done() })
				s.must(file.BeginFill(s.ctx, nil))
				file.EndFill()
				_, next := s.mapper("next", func(context.Context) {})
				s.pauseFor(outage, Names(s.Stores)...)
				began := time.Now()
				s.must(next.BeginFill(s.ctx, nil))
				defer next.EndFill()
				if took := time.Since(began) - outage; took < 5*time.Second || took > 20*time.Second {
					t.Errorf("the lease went %v after the outage", took)
				}
				s.wantNoLoss(c)
			})
		})
	}
}

func TestNoChangeFollowsARefusedWriteBackThatNobodyHasHeardOf(t *testing.T) {
	for _, heard := range []bool{true, false} {
		supervise(t, func(s supervised) {
			s.write("x/f", "old")
			c, file := s.mapper("mapper", func(context.Context) {})
			s.wantErrno(file.RefuseWriteBack(syscall.EIO), syscall.EIO)
			s.wantErrno(c.FS().WriteFile(s.ctx, "x/done", nil), syscall.EIO)
			if heard {
				s.wantErrno(file.Sync(s.ctx), syscall.EIO)
			} else {
				_ = file.Release(s.ctx) // Its error reaches no program.
				time.Sleep(2 * time.Second)
				operator := s.Net.Node("operator")
				clients, err := admin.Clients(s.ctx, operator, Names(s.Metas))
				listed := slices.DeleteFunc(clients, func(listed admin.Client) bool { return listed.Session != c.Session() })
				if err != nil || len(listed) != 1 || !listed[0].Stuck {
					t.Fatalf("the client is listed as %+v (%v)", listed, err)
				}
				_, err = admin.Reset(s.ctx, operator, Names(s.Metas), c.Session())
				s.must(err)
			}
			s.must(c.FS().WriteFile(s.ctx, "x/done", nil))
			s.wantNoLoss(c)
		})
	}
}

func TestAFreezeEndsNoLeaseWhosePagesAreStillLent(t *testing.T) {
	for _, nextKnows := range []bool{true, false} {
		supervise(t, func(s supervised) {
			s.write("x/f", "old")
			var reclaimed atomic.Bool
			c, file := s.mapper("mapper", func(context.Context) { reclaimed.Store(true) })
			s.must(file.BeginFill(s.ctx, nil))
			file.EndFill()
			frozen, err := (*client.Frozen)(nil), client.ErrBusy
			for ; errors.Is(err, client.ErrBusy); frozen, err = c.Freeze(map[uint64]*client.File{1: file}, nextKnows) {
				time.Sleep(time.Millisecond)
			}
			s.must(err)
			frozen.Thaw()
			if reclaimed.Load() == nextKnows {
				t.Errorf("the next program knows of lent pages: %v, and they are reclaimed: %[1]v", nextKnows)
			}
			if s.write("x/f", "new"); !reclaimed.Load() {
				t.Error("another client has written the file with no reclaim")
			}
		})
	}
}

type endlessCall struct{}

func (endlessCall) Progress() client.Progress { return client.UnderWay }

func TestAnOutageBesideAStalledWriteLeavesNoFillWithoutTheLease(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old", "x/log", "old")
		c, file := s.mapper("mapper", func(context.Context) {})
		log, wanted := s.mapFile(c, "x/log"), s.mapFile(s.Connect("next"), "x/log")
		_, err := log.Write(s.ctx, client.Write{Data: []byte("new"), More: true, Call: endlessCall{}})
		s.must(err)
		s.rival()
		s.dirty("x/f", []byte("new"))
		s.pauseFor(4*time.Second, Names(s.Stores)...)
		waited := make(chan error, 1)
		go func() {
			_, err := wanted.Write(s.ctx, client.Write{Data: []byte("x")})
			waited <- err
		}()
		s.must(file.BeginFill(s.ctx, nil))
		if c.HasUnleasedPages(file.Node()) {
			t.Error("the fill began without the lease")
		}
		file.EndFill()
		_, err = log.Write(s.ctx, client.Write{Data: []byte("er"), Offset: 3, Call: endlessCall{}})
		s.must(err, <-waited)
	})
}

func TestWritesThatCopyFromEachOthersFilesGoOn(t *testing.T) {
	t.Run("two", func(t *testing.T) { testCrossedCopies(t, "x/f", "x/g") })
	t.Run("a ring", func(t *testing.T) { testCrossedCopies(t, "x/f", "y/g", "z/h", "x/i") })
}

func testCrossedCopies(t *testing.T, paths ...string) {
	supervise(t, func(s supervised) {
		var copiers []func()
		for _, path := range paths {
			s.write(path, "old")
		}
		for i, path := range paths {
			c := s.Connect(path[2:])
			c.OnReclaim(func(context.Context, client.Node) {})
			source, target := s.mapFile(c, path), s.mapFile(c, paths[(i+1)%len(paths)])
			_, err := target.Write(s.ctx, client.Write{Data: []byte("new"), More: true, Call: endlessCall{}})
			s.must(err)
			copiers = append(copiers, func() {
				s.must(source.BeginFill(s.ctx, nil))
				source.EndFill()
				_, err := target.Write(s.ctx, client.Write{Data: []byte("er"), Offset: 3, Call: endlessCall{}})
				s.must(err)
			})
		}
		var all sync.WaitGroup
		began := time.Now()
		for _, copier := range copiers {
			all.Go(copier)
		}
		if all.Wait(); time.Since(began) > 2*time.Second {
			t.Errorf("the writes took %v", time.Since(began))
		}
	})
}

func TestAMapperThatDiesSpoilsOnlyWhatItHasWritten(t *testing.T) {
	for _, writes := range []bool{false, true} {
		supervise(t, func(s supervised) {
			s.write("x/f", "old")
			c, file := s.mapper("mapper", func(context.Context) {})
			s.must(file.BeginFill(s.ctx, nil))
			file.EndFill()
			if writes { // The kernel picks any handle for that.
				other := s.mapFile(c, "x/f")
				_, err := other.Write(s.ctx, client.Write{Data: []byte("new"), WriteBack: true})
				s.must(errors.Join(err, other.Close(s.ctx)))
			}
			file.Abandon(s.ctx, func(string) bool { return true })
			s.must(file.Close(s.ctx))
			time.Sleep(time.Second)
			if attr, err := c.Stat(s.ctx, file.Node(), client.Latest); err != nil || attr.Writing != writes {
				t.Errorf("it has written: %v, and the file is unfinished: %v (%v)", writes, attr.Writing, err)
			}
		})
	}
}
