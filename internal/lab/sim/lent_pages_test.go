package sim

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/wire"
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

// wantLease is for a file to which the rival has written.
func (s supervised) wantLease(c *client.Client, file *client.File) {
	if !file.KeepPages(file.Basis()) || c.HasOtherWriter(file.Node()) {
		s.t.Error("the fill began without the lease")
	}
}

func TestNoFaultLeavesAFillWithoutTheLease(t *testing.T) {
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
				s.must(file.BeginFill(s.ctx, nil))
				defer file.EndFill()
				s.wantLease(c, file)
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

// The shard blames a client for the time in which it is away. Its kernel still needs a moment when it is back.
func TestAClientThatWasAwayFinishesItsReclaim(t *testing.T) {
	for _, away := range []time.Duration{13 * time.Second, 25 * time.Second} {
		for name, leave := range map[string]func(supervised){
			"paused": func(s supervised) { s.pauseFor(away, "mapper") },
			"cut off": func(s supervised) {
				s.Net.Isolate("mapper")
				time.AfterFunc(away, s.Net.Heal)
			},
		} {
			t.Run(name+" "+away.String(), func(t *testing.T) {
				supervise(t, func(s supervised) {
					s.write("x/f", "old")
					var finished atomic.Bool
					c, file := s.mapper("mapper", func(ctx context.Context) {
						leave(s)
						finished.Store(wire.Sleep(ctx, away+2*time.Second) == nil)
					})
					s.must(file.BeginFill(s.ctx, nil))
					file.EndFill()
					_, next := s.mapper("next", func(context.Context) {})
					s.must(next.BeginFill(s.ctx, nil))
					defer next.EndFill()
					if !finished.Load() {
						t.Error("the lease went before the pages")
					}
					s.wantNoLoss(c)
				})
			})
		}
	}
}

// A mount's truncation counts as a fill, and can wait for a page whose fill waits for a cut.
func TestACutKeepsTheLeaseWithoutWaitingForAReclaim(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		c, file := s.mapper("mapper", func(context.Context) {})
		_, next := s.mapper("next", func(context.Context) {})
		s.must(file.BeginFill(s.ctx, nil))
		filled := make(chan error, 1)
		go func() { filled <- next.BeginFill(s.ctx, nil) }()
		time.Sleep(2 * time.Second) // The reclaim now waits for the fill.
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		release, err := c.KeepLeaseAmidReclaim(ctx, file.Node())
		s.must(err)
		file.EndFill()
		if time.Sleep(2 * time.Second); len(filled) > 0 {
			t.Error("the lease went before the cut was over")
		}
		release()
		s.must(<-filled)
		next.EndFill()
	})
}

func TestAnUnlockReportsAFenceThatComesWhileItReclaimsPages(t *testing.T) {
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		var isSlow atomic.Bool
		c, file := s.mapper("mapper", func(context.Context) {
			if isSlow.Load() {
				time.Sleep(8 * time.Second)
			}
		})
		_, other := s.mapper("other", func(context.Context) {})
		s.must(file.SetLock(s.ctx, client.Lock{Kind: client.Exclusive, End: 1}))
		for _, f := range []*client.File{file, other, file} { // An unlock gives up only the leases that others have wanted.
			s.must(f.BeginFill(s.ctx, nil))
			f.EndFill()
		}
		isSlow.Store(true)
		ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
		defer cancel()
		unlocked := make(chan error, 1)
		go func() { unlocked <- file.SetLock(ctx, client.Lock{Kind: client.Unlocked, End: 1}) }()
		_, err := admin.Fence(ctx, s.Net.Node("operator"), Names(s.Metas), c.Session())
		s.must(err)
		s.wantErrno(<-unlocked, syscall.EIO)
		if ctx.Err() != nil {
			t.Error("the unlock has waited for the log of the session that had ended")
		}
	})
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
	supervise(t, func(s supervised) {
		s.write("x/f", "old")
		var reclaimed atomic.Bool
		c, file := s.mapper("mapper", func(context.Context) { reclaimed.Store(true) })
		s.must(file.BeginFill(s.ctx, nil))
		file.EndFill()
		frozen, err := (*client.Frozen)(nil), client.ErrBusy
		for ; errors.Is(err, client.ErrBusy); frozen, err = c.Freeze(map[uint64]*client.File{1: file}) {
			time.Sleep(time.Millisecond)
		}
		s.must(err)
		frozen.Thaw()
		if reclaimed.Load() {
			t.Error("the freeze has reclaimed the lent pages")
		}
		if s.write("x/f", "new"); !reclaimed.Load() {
			t.Error("another client has written the file with no reclaim")
		}
	})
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
		s.wantLease(c, file)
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

func TestAReaderOfPagesSpoilsAFileOnlyOnceItHasChangedIt(t *testing.T) {
	for _, writes := range []bool{false, true} {
		for _, keepsLease := range []bool{false, true} {
			supervise(t, func(s supervised) {
				s.write("x/f", "old")
				read := func(name string) *client.File {
					c := s.Connect(name)
					c.OnReclaim(func(context.Context, client.Node) {})
					file, err := c.FS().Open(s.ctx, "x/f", os.O_RDWR, 0)
					s.must(err)
					s.must(file.BeginFill(client.MayOnlyRead(s.ctx), nil))
					file.EndFill()
					return file
				}
				file := read("reader")
				if writes {
					s.must(s.writeBack(file, 0, "new"), file.Sync(s.ctx))
				}
				if !keepsLease {
					read("next")
				}
				s.wantBeingWritten("x/f", writes)
				s.Net.Pause("reader")
				defer s.Net.Resume("reader")
				time.Sleep(2 * wire.FenceAfter)
				s.wantBeingWritten("x/f", writes)
			})
		}
	}
}
