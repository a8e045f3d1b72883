package sim

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// gradual is a rollback of x that has many names to switch on several shards, and directories to move, make and remove.
type gradual struct {
	supervised
	top           client.Node
	before, after image
	done          chan error
}

func prepareGradual(s supervised) (g gradual, begin func()) {
	file := func(i int) string { return fmt.Sprintf("x/d%d/f%d", i%2, i) }
	s.write("x/d0/kept", "kept", "x/d1/sub/moved", "moved", "x/gone/f", "gone")
	s.each(200, func(ctx context.Context, i int) error { return s.a.WriteFile(ctx, file(i), []byte("old")) })
	first := s.snapshot("x", "first")
	g = gradual{supervised: s, top: s.dir("x").Dir, after: s.look("x"), done: make(chan error, 1)}
	s.each(200, func(ctx context.Context, i int) error { return s.a.WriteFile(ctx, file(i), []byte("newer")) })
	s.write("x/added/f", "added", "x/d0/added", "added")
	s.must(s.a.Rename(s.ctx, "x/d1/sub", "x/d0/sub", 0), s.a.RemoveAll(s.ctx, "x/gone"))
	time.Sleep(time.Second) // The shards hear of the last closes.
	g.before = s.look("x")
	return g, func() {
		go func() {
			_, err := s.boss.Rollback(s.ctx, client.Place{Dir: g.top}, first, client.RestoreOptions{})
			g.done <- err
		}()
	}
}

// sees reads the whole tree through a new client, and reports whether that took under a second.
func (g gradual) sees(want image) bool {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.ctx, time.Second)
	defer cancel()
	r, err := read(ctx, g.Connect(fmt.Sprint("reader ", time.Now().UnixNano())), g.top)
	if ctx.Err() != nil {
		return false
	}
	g.must(err)
	for path, sight := range r.seen {
		sight.snapshots = want[path].snapshots
		r.seen[path] = sight
	}
	g.must(r.seen.differ(want, false))
	return true
}

// holdSwitch holds the replies to all commands of the switch, until release is called.
func (g gradual) holdSwitch(begin func()) (release func()) {
	var held atomic.Bool
	proceed := make(chan struct{})
	g.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		var request pb.EditsRequest
		if call.Request.Method == wire.Edits.ID && proto.Unmarshal(call.Request.Message, &request) == nil && request.Switching {
			fate.HoldReply = proceed
			held.Store(true)
		}
		return fate
	})
	for begin(); !held.Load(); {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond)
	return func() { close(proceed) }
}

func TestReadersDoNotWaitForALongSwitch(t *testing.T) {
	supervise(t, func(s supervised) {
		g, begin := prepareGradual(s)
		var all atomic.Bool
		proceed := make(chan struct{})
		release := g.holdSwitch(begin)
		check := func() {
			if !g.sees(g.before) {
				t.Fatal("a reader has waited for the switch")
			}
			for _, path := range []string{"x/d0/added", "x/added/f", "x/d0/f0", "x/d1/f1"} {
				s.wantErrno(s.b.Unlink(s.ctx, path), syscall.EBUSY)
				s.wantErrno(s.b.Link(s.ctx, path, "y/saved"), syscall.EBUSY)
				s.wantErrno(s.b.Rename(s.ctx, path, "y/saved", 0), syscall.EBUSY)
				s.wantErrno(s.b.SetAttr(s.ctx, path, client.AttrChange{Mode: new(uint32(0))}), syscall.EBUSY)
				s.wantErrno(s.b.WriteFile(s.ctx, path, nil), syscall.EBUSY)
			}
			s.wantErrno(s.b.Mkdir(s.ctx, "x/gone", 0o755), syscall.EBUSY)
		}
		check()
		// Each shard's last edit is a directory's attributes.
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			var request pb.EditsRequest
			if call.Request.Method == wire.Edits.ID && proto.Unmarshal(call.Request.Message, &request) == nil &&
				slices.ContainsFunc(request.Edits, func(edit *pb.Edit) bool { return edit.GetAttributes() != 0 }) {
				fate.HoldReply = proceed
				all.Store(true)
			}
			return fate
		})
		release()
		time.Sleep(10 * time.Second) // Longer than an orphan's grace.
		if !all.Load() {
			t.Fatal("the last edits have not come")
		}
		check()
		opened, err := s.b.Open(s.ctx, "x/added/f", os.O_RDONLY, 0)
		s.must(err)
		close(proceed)
		s.must(<-g.done)
		time.Sleep(10 * time.Second)
		if n, err := opened.ReadAt(s.ctx, make([]byte, 5), 0); n != 5 {
			t.Errorf("a file that was opened during the switch gives %d bytes, and %v", n, err)
		}
		if s.must(opened.Close(s.ctx)); !g.sees(g.after) {
			t.Error("readers still wait")
		}
		s.must(Await(s.ctx, s.Tidy))
	})
}

func TestNoShardShowsTheOldStateOnceAnotherHasShownTheNew(t *testing.T) {
	supervise(t, func(s supervised) {
		g, begin := prepareGradual(s)
		d0, d1 := s.dir("x/d0").Dir, s.dir("x/d1").Dir
		early, late := s.Connect("early"), s.Connect("late")
		release, proceed := g.holdSwitch(begin), make(chan struct{})
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			var request pb.FollowRequest
			if call.Request.Method == wire.Follow.ID && proto.Unmarshal(call.Request.Message, &request) == nil && request.Shard == uint32(realm.Ino(d1.Ino).Shard()) {
				fate.HoldReply = proceed
			}
			return fate
		})
		time.Sleep(2 * wire.LongPoll) // That shard now hears of no further event.
		release()
		time.Sleep(time.Second)
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		old, err := late.Lookup(ctx, client.Place{Dir: d1, Name: "f1"})
		if s.must(err); old.Size != uint64(len("newer")) {
			t.Fatal("the shard is not behind")
		}
		if _, err := early.Lookup(ctx, client.Place{Dir: d0, Name: "f0"}); ctx.Err() == nil {
			t.Errorf("another shard has answered, with %v", err)
		}
		close(proceed)
		if s.must(<-g.done); !g.sees(g.after) {
			t.Error("readers still wait")
		}
	})
}

func TestReadersWaitWhereTheStateBeforeASwitchIsOfNoUse(t *testing.T) {
	for name, spoil := range map[string]func(gradual){
		"the target has moved": func(g gradual) { g.must(g.a.Rename(g.ctx, "x", "y/x", 0)) },
		"the leaders are new": func(g gradual) {
			for _, meta := range g.Metas {
				meta.Kill()
			}
			for _, meta := range g.Metas {
				meta.Start()
			}
			time.Sleep(10 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			supervise(t, func(s supervised) {
				g, begin := prepareGradual(s)
				release := g.holdSwitch(begin)
				if spoil(g); g.sees(g.before) {
					t.Error("a reader has not waited")
				}
				release()
				if s.must(<-g.done); !g.sees(g.after) {
					t.Error("readers still wait")
				}
				s.must(Await(s.ctx, s.Tidy))
			})
		})
	}
}

func TestALateWriteIsNotHiddenByTheStateBeforeASwitch(t *testing.T) {
	supervise(t, func(s supervised) {
		g, begin := prepareGradual(s)
		written := s.dirty("x/d0/f0", []byte("!"))
		defer func() { _ = written.Close(s.ctx) }() // It has been rolled back.
		release := g.holdSwitch(begin)
		s.wantFile("x/d0/f2", "newer")
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		if data, err := s.b.ReadFile(ctx, "x/d0/f0"); ctx.Err() == nil {
			t.Errorf("a file that can still change has given %q, %v", data, err)
		}
		release()
		s.must(<-g.done)
		s.wantFile("x/d0/f0", "old")
	})
}

// The target has had its attributes restored, and the switch has yet to close.
func TestAParentShowsItsSwitchingChildAsItWas(t *testing.T) {
	play(t, Options{Shards: 1, Stores: 3}, func(scene *scene) {
		s := supervised{scene, scene.Connect("boss")}
		g, begin := prepareGradual(s)
		const closed = 0o700
		s.must(s.a.SetAttr(s.ctx, "x", client.AttrChange{Mode: new(uint32(closed))}))
		var restored atomic.Bool
		proceed := make(chan struct{})
		s.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
			var request pb.EditsRequest
			if call.Request.Method == wire.Edits.ID && proto.Unmarshal(call.Request.Message, &request) == nil &&
				slices.ContainsFunc(request.Edits, func(edit *pb.Edit) bool { return edit.GetAttributes() == g.top.Ino }) {
				fate.HoldReply = proceed
				restored.Store(true)
			}
			return fate
		})
		for begin(); !restored.Load(); {
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Second)
		reader := s.Connect("reader")
		top, err := reader.Lookup(s.ctx, client.Place{Dir: client.Root, Name: "x"})
		if s.must(err); top.Mode&0o777 != closed {
			t.Errorf("a lookup gives the mode %o", top.Mode)
		}
		s.wantFile("x/added/f", "added")
		page, err := wire.List.Ask(s.ctx, s.Router, realm.Root.Shard(), &pb.ListRequest{
			Header: &pb.Header{Shard: uint32(realm.Root.Shard())}, Dir: uint64(realm.Root), Inodes: true,
		})
		s.must(err)
		if slices.ContainsFunc(page.Inodes, func(inode *pb.Inode) bool { return inode.Ino == g.top.Ino && inode.Mode&0o777 != closed }) {
			t.Error("a listing gives the restored mode")
		}
		close(proceed)
		s.must(<-g.done)
		if top, err = reader.Lookup(s.ctx, client.Place{Dir: client.Root, Name: "x"}); top.Mode&0o777 == closed {
			t.Errorf("afterwards a lookup gives the mode %o, and %v", top.Mode, err)
		}
	})
}
