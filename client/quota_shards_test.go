package client_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// muteUsage keeps the other shards from asking a directory's shard what it holds.
func (w *world) muteUsage(dir string) {
	shard := uint32(realm.Ino(w.ref(dir).Ino).Shard())
	w.Net.SetHook(func(call simnet.Call) simnet.Fate {
		request := &pb.UsageRequest{}
		isUsage := call.Request.Method == wire.Usage.ID && proto.Unmarshal(call.Request.Message, request) == nil
		return simnet.Fate{DropRequest: isUsage && request.Header.Shard == shard || wire.Forwards(call.Request.Method) && call.Request.Method != wire.Forward.ID}
	})
}

func TestAQuotaStaysFullWhileTheShardThatFilledItIsSilent(t *testing.T) {
	for name, change := range map[string]func(*world){
		"for new leaders": func(w *world) {
			for _, meta := range w.Metas {
				meta.Kill()
				meta.Start()
			}
		},
		"for a new shard": func(w *world) {
			_, _, err := admin.AddShard(w.ctx, w.Net.Node("operator"), sim.Names(w.Metas))
			w.ok(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				w.mkdir(w.a, "show")
				w.limit("show", 100, 0)
				w.save(w.a, "show/f", noise(1, 100))
				time.Sleep(time.Second)
				w.muteUsage("show")
				change(w)
				time.Sleep(5 * time.Second)
				for i := range 8 {
					w.mkdir(w.a, fmt.Sprint("show/", i))
					w.fails(w.a.FS().WriteFile(w.ctx, fmt.Sprint("show/", i, "/f"), noise(2, 1)), syscall.EDQUOT)
				}
			})
		})
	}
}

func TestThreadsOnSeveralShardsStopExactlyAtAQuotaOnNames(t *testing.T) {
	run(t, func(w *world) {
		const passes = 8
		w.Net.SetHook(func(call simnet.Call) simnet.Fate { // No report comes in time by chance.
			if call.Request.Method != wire.Usage.ID {
				return simnet.Fate{}
			}
			late := make(chan struct{})
			time.AfterFunc(20*time.Millisecond, func() { close(late) })
			return simnet.Fate{HoldReply: late}
		})
		for round := range 12 {
			shot, limit, mode := fmt.Sprint("shot", round), 20+round, []uint32{0o644, syscall.S_IFDIR | 0o755}[round%2]
			for pass := range passes {
				w.ok(w.a.FS().MkdirAll(w.ctx, fmt.Sprint(shot, "/", pass), 0o755))
			}
			w.limit(shot, 0, uint64(limit))
			var makers []func() error
			for pass := range passes {
				dir := w.ref(fmt.Sprint(shot, "/", pass))
				makers = append(makers, meanwhile(func() (err error) {
					for i := 0; err == nil; i++ {
						_, err = w.a.Make(w.ctx, client.Place{Dir: dir, Name: fmt.Sprint(i)}, client.Spec{Mode: mode})
					}
					return err
				}))
			}
			for _, maker := range makers {
				w.fails(maker(), syscall.EDQUOT)
			}
			w.uses(shot, 0, limit)
		}
	})
}

func TestLargeFilesThatAreMovedInAtOnceDoNotPassAQuota(t *testing.T) {
	run(t, func(w *world) {
		const size = 1 << 30
		caches, shot := w.twoShards()
		var moves []func() error
		for i, mount := range []*client.Client{w.a, w.b} {
			from, to := fmt.Sprint(caches, "/", i), fmt.Sprint(shot, "/", i)
			w.ok(errors.Join(mount.FS().WriteFile(w.ctx, from, nil), mount.FS().SetAttr(w.ctx, from, client.AttrChange{Size: new(uint64(size))})))
			moves = append(moves, func() error { return mount.FS().Rename(w.ctx, from, to, 0) })
		}
		w.limit(shot, size, 0)
		time.Sleep(time.Minute)                                   // The files are committed, and their leases given up.
		w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) { // Each is judged before any is carried out.
			if call.Request.Method == wire.Prepare.ID {
				late := make(chan struct{})
				time.AfterFunc(20*time.Millisecond, func() { close(late) })
				fate.HoldRequest = late
			}
			return fate
		})
		for i, move := range moves {
			moves[i] = background(move)
		}
		for _, move := range moves {
			if err := move(); err != nil {
				w.fails(err, syscall.EDQUOT)
			}
		}
		w.uses(shot, size, 1)
	})
}
