package client_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (w *world) limit(path string, bytes, files uint64) {
	w.t.Helper()
	w.ok(w.b.SetQuota(w.ctx, w.ref(path), bytes, files))
}

func (w *world) uses(path string, bytes, files int) {
	w.t.Helper()
	dir := w.ref(path)
	quotas, err := w.b.Quotas(w.ctx, dir)
	w.ok(err)
	w.equal("the innermost quota", quotas[0].Dir, dir.Ino)
	w.equal("bytes and files in "+path, []uint64{quotas[0].UsedBytes, quotas[0].UsedFiles}, []int{bytes, files})
}

func TestAQuotaRefusesAWriteBeforeAcceptingIt(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 3*mib, 0)
		f, data := w.open(w.a, "show/f", create), noise(1, 3*mib)
		w.write(f, 0, data[:2*mib])
		w.fails(second(f.WriteAt(w.ctx, noise(2, mib+1), 2*mib)), syscall.EDQUOT)
		w.write(f, 2*mib, data[2*mib:])
		w.fails(second(f.Append(w.ctx, []byte("x"))), syscall.EDQUOT)
		w.fails(f.Extend(w.ctx, 3*mib+1), syscall.EDQUOT)
		w.fails(w.a.FS().WriteFile(w.ctx, "show/g", []byte("x")), syscall.EDQUOT)
		w.write(f, 0, data[:100]) // It takes no more room.
		w.ok(f.Close(w.ctx))
		w.holds(w.b, "show/f", data)
		w.equal("sessions lost", w.a.Counters().SessionsLost, 0)

		w.fails(w.b.FS().WriteFile(w.ctx, "show/g", []byte("x")), syscall.EDQUOT)
		w.save(w.b, "show/f", noise(3, 3*mib)) // Its truncation makes the room.
		w.save(w.b, "outside", noise(4, mib))
		w.limit("show", 0, 0)
		w.save(w.a, "show/g", noise(5, mib))
		w.fails(w.b.SetQuota(w.ctx, w.ref("show"), 0, 0), syscall.ENODATA)
	})
}

func TestARefusedChangeLeavesItsFileUnfinishedUntilItIsRewritten(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", mib, 0)
		for name, change := range map[string]func(*client.File) error{
			"write":        func(f *client.File) error { return second(f.WriteAt(w.ctx, noise(1, mib), 4)) },
			"append":       func(f *client.File) error { return second(f.Append(w.ctx, noise(1, mib))) },
			"truncation":   func(f *client.File) error { return f.Truncate(w.ctx, 2*mib) },
			"allocation":   func(f *client.File) error { return f.Extend(w.ctx, 2*mib) },
			"zeroed range": func(f *client.File) error { return f.Punch(w.ctx, 4, 2*mib, true) },
			"largest size": func(f *client.File) error { return f.Truncate(w.ctx, 1<<63) },
		} {
			for _, reopens := range []bool{false, true} {
				path := fmt.Sprint("show/", name, reopens)
				f := w.halfSaved(w.a, path)
				if reopens {
					w.ok(f.Close(w.ctx))
					f = w.open(w.a, path, os.O_WRONLY)
				}
				w.equal(path+" is refused", change(f) != nil, true)
				w.write(f, 0, []byte("head"))
				w.ok(f.Close(w.ctx))
				time.Sleep(time.Second)
				w.equal(path+" is unfinished", w.unfinished(path), true)
				w.save(w.b, path, []byte("whole"))
				time.Sleep(time.Second)
				w.equal(path+" is unfinished once it is rewritten", w.unfinished(path), false)
			}
		}
	})
}

func TestHolesDoNotTakeRoomThatAnotherClientHasUsed(t *testing.T) {
	const limit = 1024 * mib
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", limit, 0)
		first, second := w.open(w.a, "show/first", create), w.open(w.b, "show/second", create)
		w.write(first, 0, []byte("x"))
		w.write(second, 0, []byte("x"))
		time.Sleep(100 * time.Millisecond) // Both know of all the room.
		w.ok(first.Truncate(w.ctx, limit-mib))
		w.fails(second.Truncate(w.ctx, limit-mib), syscall.EDQUOT)
		_, err := second.WriteAt(w.ctx, []byte("x"), limit-mib)
		w.fails(err, syscall.EDQUOT)
		w.ok(second.Truncate(w.ctx, mib))
		w.ok(errors.Join(first.Close(w.ctx), second.Close(w.ctx)))
		w.uses("show", limit, 2)
	})
}

func TestSimultaneousHolesStayWithinAQuota(t *testing.T) {
	const limit = 1024 * mib
	growTogether(t, limit, func(w *world, f *client.File) error { return f.Truncate(w.ctx, limit) })
}

func TestSimultaneousWritesFarBeyondTheEndStayWithinAQuota(t *testing.T) {
	const limit = 1024 * mib
	growTogether(t, limit, func(w *world, f *client.File) error {
		_, err := f.WriteAt(w.ctx, []byte("x"), limit-1)
		return err
	})
}

// unfinished is a write() that is seen to be under way, so that commits pass it.
type unfinished struct{}

func (unfinished) Progress() client.Progress { return client.UnderWay }

func TestAWriteFarBeyondTheEndKeepsItsRoomInAQuotaUntilItsLastPiece(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 1024*mib, 0)
		f, g := w.open(w.a, "show/a", create), w.open(w.b, "show/b", create)
		piece := client.Write{Data: noise(1, mib), Offset: 600 * mib, More: true, Call: unfinished{}}
		w.ok(second(f.Write(w.ctx, piece)))
		rival := background(func() error { return second(g.WriteAt(w.ctx, []byte("x"), 600*mib)) })
		w.save(w.a, "beside", nil)
		time.Sleep(time.Second)
		piece.Offset, piece.More = 601*mib, false
		w.ok(second(f.Write(w.ctx, piece)))
		w.within(500*time.Millisecond, func() { w.fails(rival(), syscall.EDQUOT) })
		w.uses("show", 602*mib, 2)
		w.within(500*time.Millisecond, func() { w.ok(second(g.WriteAt(w.ctx, []byte("x"), 400*mib))) })
	})
}

func TestAWriteThatAWriteBackWaitsForDoesNotWaitForARivalAtAQuota(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 1024*mib, 0)
		f, g := w.open(w.a, "show/a", create), w.open(w.b, "show/b", create)
		w.ok(second(f.Write(w.ctx, client.Write{Data: noise(1, mib), Offset: 100 * mib, More: true, Call: unfinished{}})))
		pressed := client.Write{Data: []byte("x"), Offset: 100 * mib}
		w.within(500*time.Millisecond, func() { w.ok(w.writeAsMount(g, pressed, true, 0)) })
		w.ok(f.Close(w.ctx))
	})
}

func TestAHoleOfAStalledClientCountsAgainstItsQuota(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 1024*mib, 0)
		f, g := w.open(w.a, "show/a", create), w.open(w.b, "show/b", create)
		w.ok(second(f.Write(w.ctx, client.Write{Data: []byte("x"), Offset: 600 * mib, More: true, Call: unfinished{}})))
		w.fails(second(g.WriteAt(w.ctx, []byte("x"), 600*mib)), syscall.EDQUOT)
	})
}

// growTogether has two clients try for all the room, before either can commit.
func growTogether(t *testing.T, limit int, grow func(*world, *client.File) error) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", uint64(limit), 0)
		files, errs, hold := []*client.File{w.open(w.a, "show/a", create), w.open(w.b, "show/b", create)}, make(chan error), make(chan struct{})
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: hold} })
		for _, f := range files {
			go func() { errs <- grow(w, f) }()
			time.Sleep(time.Second) // The first has gone as far as it can without a commit.
		}
		close(hold)
		w.fails(errors.Join(<-errs, <-errs), syscall.EDQUOT)
		w.uses("show", limit, 2)
	})
}

// A hostile reader can lock a directory too, and seem to be a new holder each time that it is looked at.
func TestLocksOnAQuotaThatNeverEndHoldUpNobody(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 1024*mib, 0)
		dir, f := w.ref("show").Ino, w.open(w.b, "show/b", create)
		session, number := w.Connect("c").Session(), uint64(0)
		lock := func(kind pb.Lock_Kind, owner uint64) *pb.Step {
			return &pb.Step{Op: &pb.Step_SetLock{SetLock: &pb.SetLock{Ino: dir, Lock: &pb.Lock{Kind: kind, Owner: owner}}}}
		}
		passOn := func() {
			number++
			shard, steps := realm.Ino(dir).Shard(), []*pb.Step{lock(pb.Lock_SHARED, number), lock(pb.Lock_UNLOCKED, number-1)}
			header := &pb.Header{Shard: uint32(shard), Session: session}
			w.ok(second(wire.Commit.Ask(w.ctx, w.Router, shard, &pb.CommitRequest{Header: header, Number: number, Steps: steps})))
		}
		passOn()
		done := make(chan error, 1)
		go func() { done <- f.Truncate(w.ctx, 100*mib) }()
		for range 60 {
			time.Sleep(time.Second)
			passOn()
		}
		w.equal("truncations that have ended", len(done), 1)
		w.ok(<-done)
	})
}

func TestAClientThatMayNotLockItsQuotaKeepsItsSession(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.limit("/", 1024*mib, 0)
		for _, mine := range []string{x, y} {
			w.Net.SetHolder(mine, credential.Holder{
				Name: mine, Serial: w.ref(mine).Ino, Role: credential.Supervisor, Subtrees: []realm.Ino{realm.Ino(w.ref(mine).Ino)},
			})
			c := w.Connect(mine)
			session, f := c.Session(), w.open(c, mine+"/f", create)
			w.ok(f.Truncate(w.ctx, 400*mib))
			w.fails(f.Truncate(w.ctx, 1025*mib), syscall.EDQUOT)
			w.ok(f.Close(w.ctx))
			w.equal("its session", c.Session(), session)
		}
	})
}

func TestAClientThatStallsAfterALargeTruncationUnderAQuotaHoldsUpNobody(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 1024*mib, 0)
		first, second := w.open(w.a, "show/a", create), w.open(w.b, "show/b", create)
		hold := make(chan struct{})
		intercept(w, wire.Commit, func(*pb.CommitRequest, simnet.Call) simnet.Fate { return simnet.Fate{HoldRequest: hold} })
		stalled := meanwhile(func() error { return first.Truncate(w.ctx, 100*mib) })
		w.within(time.Second, func() { w.ok(second.Truncate(w.ctx, 100*mib)) })
		close(hold)
		w.ok(stalled())
		w.within(time.Second, func() { w.ok(second.Truncate(w.ctx, 200*mib)) })
	})
}

func TestAQuotaOnFilesCountsEveryKindAndSparesWhatExists(t *testing.T) {
	run(t, func(w *world) {
		fs := w.a.FS()
		w.mkdir(w.a, "show")
		w.save(w.a, "outside", nil)
		w.limit("show", 0, 3)
		time.Sleep(time.Second)
		w.mkdir(w.a, "show/dir") // It is on another shard, which says so at once.
		w.ok(fs.Symlink(w.ctx, "f", "show/link"))
		w.save(w.a, "show/f", nil)
		w.fails(fs.WriteFile(w.ctx, "show/g", nil), syscall.EDQUOT)
		w.fails(fs.Mkdir(w.ctx, "show/other", 0o755), syscall.EDQUOT)
		w.fails(fs.Link(w.ctx, "outside", "show/g"), syscall.EDQUOT)
		w.fails(fs.Rename(w.ctx, "outside", "show/g", 0), syscall.EDQUOT)
		w.fails(second(w.b.FS().Open(w.ctx, "show/f", create|os.O_EXCL, 0o644)), syscall.EEXIST)
		w.save(w.Connect("c"), "show/f", []byte("again"))
		w.ok(fs.Link(w.ctx, "show/f", "show/dir/same"))
		w.uses("show", 5, 3)
		w.ok(fs.Rename(w.ctx, "outside", "show/link", 0))
		w.ok(fs.Unlink(w.ctx, "show/link"))
		w.save(w.b, "show/dir/g", nil)
	})
}

func TestQuotasNestAndHoldAcrossShardsAndClients(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		w.limit("/", 1000, 0)
		w.limit(x, 700, 0)
		w.fails(w.a.FS().WriteFile(w.ctx, x+"/f", noise(1, 701)), syscall.EDQUOT)
		w.save(w.a, x+"/f", noise(1, 700))
		time.Sleep(10 * time.Millisecond)
		w.fails(w.b.FS().WriteFile(w.ctx, y+"/f", noise(2, 301)), syscall.EDQUOT)
		space, err := w.b.SpaceAt(w.ctx, w.ref(y))
		w.ok(err)
		w.equal("space", space, client.Space{FreeBytes: 300, CapacityBytes: 1000})
		w.ok(w.a.FS().Unlink(w.ctx, x+"/f"))
		w.save(w.b, y+"/f", noise(2, 1000)) // At once: old figures refuse nothing.
		w.fails(w.a.FS().Rename(w.ctx, y+"/f", x+"/f", 0), syscall.EDQUOT)
	})
}

func TestUsageFollowsRenamesLinksRollbacksAndClones(t *testing.T) {
	run(t, func(w *world) {
		fs := w.a.FS()
		x, y := w.twoShards()
		w.ok(fs.MkdirAll(w.ctx, y+"/shot/render", 0o755))
		w.save(w.a, y+"/shot/render/f", noise(1, 100))
		w.save(w.a, x+"/old", noise(2, 10))
		w.limit(x, mib, 0)
		w.limit(y, mib, 0)
		w.limit(y+"/shot", mib, 0)
		w.uses(x, 10, 1)
		w.uses(y, 100, 3)
		w.ok(fs.Rename(w.ctx, y+"/shot", x+"/shot", 0))
		w.uses(x, 110, 4)
		w.uses(x+"/shot", 100, 2)
		w.uses(y, 0, 0)
		w.ok(fs.Link(w.ctx, x+"/old", y+"/linked"))
		w.ok(fs.Truncate(w.ctx, y+"/linked", 20))
		w.uses(x, 120, 4)
		w.uses(y, 20, 1)

		w.mkdir(w.a, x+"/.snap/s")
		w.ok(fs.RemoveAll(w.ctx, x+"/shot"))
		w.uses(x, 20, 1)
		snapshot, top := w.snapshotsOf(x)[0], client.Place{Dir: w.ref(x)}
		w.ok(second(w.a.Rollback(w.ctx, top, snapshot, client.RestoreOptions{})))
		w.uses(x, 120, 4)
		w.ok(w.a.Clone(w.ctx, top, snapshot, client.Place{Dir: w.ref(y), Name: "clone"}, client.RestoreOptions{}))
		w.uses(y, 140, 6)
		all, _, err := w.b.QuotasBelow(w.ctx, client.Root, 0)
		w.ok(err)
		w.equal("quotas, less that of the directory that was removed", len(all), 2)
	})
}

func TestQuotasSurviveRestartsAndReachANewShard(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 100, 0)
		w.save(w.a, "show/f", noise(1, 60))
		for _, meta := range w.Metas {
			meta.Kill()
			meta.Start()
		}
		w.uses("show", 60, 1)
		shards, _, err := admin.AddShard(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas))
		w.ok(err)
		time.Sleep(5 * time.Second)
		for i := range shards {
			w.mkdir(w.a, fmt.Sprint("show/", i))
			w.fails(w.a.FS().WriteFile(w.ctx, fmt.Sprint("show/", i, "/f"), noise(2, 41)), syscall.EDQUOT)
		}
	})
}

func TestASaveUnderAQuotaAsksNothingMore(t *testing.T) {
	run(t, func(w *world) {
		w.limit("/", 100*mib, 100)
		intercept(w, wire.Quotas, func(*pb.QuotasRequest, simnet.Call) simnet.Fate {
			t.Error("the client asked about quotas")
			return simnet.Fate{}
		})
		w.equal("commits", w.cost(func() { w.save(w.a, "f", noise(1, 2*mib)) }).Commits, 2)
	})
}

// Writes to two shards that alternate are committed by one, which has one of the files.
func TestAQuotaReachesFilesThatWereOpenAlready(t *testing.T) {
	run(t, func(w *world) {
		x, y := w.twoShards()
		log, frame := w.open(w.a, x+"/log", create), w.open(w.a, y+"/frame", create)
		w.limit(y, 100, 0)
		var err error
		for round := 0; err == nil && round < 20; round++ {
			w.ok(second(log.Append(w.ctx, []byte("begin"))))
			_, err = frame.Append(w.ctx, noise(1, 10))
			w.ok(second(log.Append(w.ctx, []byte("end"))))
			w.ok(w.a.Sync(w.ctx))
		}
		w.fails(err, syscall.EDQUOT)
		w.uses(y, 100, 1)
	})
}

func TestWritersOnAllShardsGoOverByLittleAndLoseNothing(t *testing.T) {
	run(t, func(w *world) {
		const limit, frame, writers, every = 2000, 10, 6, 50 * time.Millisecond
		w.limit("/", limit, 0)
		saved := make([]int, writers)
		var waits []func() error
		for i := range writers {
			w.mkdir(w.a, fmt.Sprint(i))
			fs := w.Connect(fmt.Sprint("writer", i)).FS()
			waits = append(waits, background(func() error {
				for ; ; saved[i]++ {
					if err := fs.WriteFile(w.ctx, fmt.Sprint(i, "/", saved[i]), noise(1, frame)); errors.Is(err, syscall.EDQUOT) {
						return nil
					} else if err != nil {
						return err
					}
					time.Sleep(every)
				}
			}))
		}
		total := 0
		for i, wait := range waits {
			w.ok(wait())
			total += saved[i]
		}
		w.uses("/", total*frame, total+2*writers)
		if over := total*frame - limit; over < 0 || over > frame*writers {
			t.Fatalf("they went over by %d bytes", over)
		}
	})
}

func TestOnlyAdministratorsSetQuotasAndSubtreesHideThem(t *testing.T) {
	run(t, func(w *world) {
		mine, theirs := w.twoShards()
		w.limit("/", 100, 0)
		w.limit(theirs, 50, 0)
		w.Net.SetHolder("c", credential.Holder{
			Name: "c", Serial: 7, Role: credential.Supervisor, Subtrees: []realm.Ino{realm.Ino(w.ref(mine).Ino)},
		})
		w.Net.SetHolder("d", credential.Holder{Name: "d", Serial: 8, Role: credential.Supervisor})
		w.fails(w.Connect("d").SetQuota(w.ctx, w.ref(theirs), 0, 0), syscall.EACCES)
		c := w.Connect("c")
		w.fails(c.SetQuota(w.ctx, w.ref(mine), 1000, 0), syscall.EACCES)
		w.fails(second(c.Quotas(w.ctx, w.ref(theirs))), syscall.ESTALE)
		seen, _, err := c.QuotasBelow(w.ctx, client.Root, 0)
		w.ok(err)
		w.equal("quotas that it sees", seen, []client.Quota{{Dir: client.Root.Ino, Path: "/", Bytes: 100, UsedFiles: 2}})
		w.fails(c.FS().WriteFile(w.ctx, mine+"/f", noise(1, 101)), syscall.EDQUOT)
		w.save(c, mine+"/f", noise(1, 100))
	})
}

func TestAnOpenFileIsJudgedByItsPresentSizeAsItEntersAQuota(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		enter := func(way string, before, after uint64) error {
			name := fmt.Sprint(way, after)
			f := w.open(w.a, name, create)
			defer f.Close(w.ctx)
			w.ok(errors.Join(f.Truncate(w.ctx, before), f.Sync(w.ctx), f.Truncate(w.ctx, after)))
			if way == "link" {
				return w.a.FS().Link(w.ctx, name, "show/"+name)
			}
			return w.a.FS().Rename(w.ctx, name, "show/"+name, 0)
		}
		w.mkdir(w.a, "show")
		w.limit("show", mib, 0)
		for _, way := range []string{"rename", "link"} {
			w.fails(enter(way, 0, 2*mib), syscall.EDQUOT)
			w.ok(enter(way, 2*mib, 10))
		}
	})
}

func TestAnOpenFileObeysAQuotaThatItHasComeUnder(t *testing.T) {
	for name, c := range map[string]struct {
		move func(w *world, from, to string) error
		size uint64
	}{
		"a link":                 {func(w *world, from, to string) error { return w.a.FS().Link(w.ctx, from+"/f", to+"/f") }, 2 * mib},
		"its directory's rename": {func(w *world, from, to string) error { return w.a.FS().Rename(w.ctx, from, to+"/task", 0) }, 2 * mib},
		"another client's move":  {func(w *world, from, to string) error { return w.b.FS().Rename(w.ctx, from, to+"/task", 0) }, 66 * mib},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				scratch, show := w.twoShards()
				w.limit(show, mib, 0)
				f := w.open(w.a, scratch+"/f", create)
				w.ok(c.move(w, scratch, show))
				w.fails(f.Extend(w.ctx, c.size), syscall.EDQUOT)
				w.ok(f.Extend(w.ctx, mib))
			})
		})
	}
}

func TestAnUnnamedFileNeedsRoomInAQuotaOnlyForItsLink(t *testing.T) {
	runWith(t, sim.Options{Shards: 1}, func(w *world) {
		w.mkdir(w.a, "show")
		w.limit("show", 0, 1)
		w.ok(w.open(w.a, "show/frame", create).Close(w.ctx))
		show, err := w.a.FS().Resolve(w.ctx, "show")
		w.ok(err)
		f, err := w.a.CreateUnnamed(w.ctx, show, client.OpenOptions{Flags: os.O_RDWR, Mode: 0o600})
		w.ok(err)
		_, err = w.a.Link(w.ctx, f.Node(), client.Place{Dir: show, Name: "second"})
		w.fails(err, syscall.EDQUOT)
		w.ok(f.Close(w.ctx))
	})
}
