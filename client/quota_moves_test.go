package client_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// moveBesideGrowth returns how many of a large rename and another mount's truncation a quota refuses.
// The truncation begins after the given time, or before if that is negative.
func (w *world) moveBesideGrowth(limit uint64, lag time.Duration) (refused int) {
	caches, shot := w.twoShards()
	large := client.AttrChange{Size: new(uint64(1 << 30))}
	w.ok(errors.Join(w.a.FS().WriteFile(w.ctx, caches+"/moved", nil), w.a.FS().SetAttr(w.ctx, caches+"/moved", large)))
	w.save(w.b, caches+"/grown", nil) // So both files are on another shard than the quota.
	w.ok(w.b.FS().Rename(w.ctx, caches+"/grown", shot+"/grown", 0))
	w.limit(shot, limit, 0)
	time.Sleep(time.Minute) // The files are committed, and their leases given up.
	laggard := uint32(w.shardOf(caches + "/moved"))
	w.Net.SetHook(func(call simnet.Call) (fate simnet.Fate) {
		if call.Request.Method == wire.Prepare.ID || call.Request.Method == wire.Commit.ID && call.From == "b" {
			late := make(chan struct{})
			time.AfterFunc(20*time.Millisecond, func() { close(late) })
			fate.HoldRequest = late
		} else if call.Request.Method == wire.Follow.ID && kv.Decode[pb.FollowRequest](call.Request.Message).Shard == laggard { // The file's shard hears of the move last.
			late := make(chan struct{})
			time.AfterFunc(200*time.Millisecond, func() { close(late) })
			fate.HoldReply = late
		}
		return fate
	})
	w.mkdir(w.Connect("c"), shot+"/event") // It ends the polls that the hook has not seen.
	move := background(func() error {
		time.Sleep(-lag)
		return w.a.FS().Rename(w.ctx, caches+"/moved", shot+"/moved", 0)
	})
	time.Sleep(lag)
	for _, err := range []error{w.b.FS().SetAttr(w.ctx, shot+"/grown", large), move()} {
		if err != nil {
			w.fails(err, syscall.EDQUOT)
			refused++
		}
	}
	return refused
}

func TestALargeMoveAndATruncationShareAQuotasRoomExactly(t *testing.T) {
	for _, lag := range []time.Duration{-10 * time.Millisecond, 0, 10 * time.Millisecond, 50 * time.Millisecond} {
		for refusals, limit := range []uint64{2 << 30, 1 << 30} {
			t.Run(fmt.Sprint(lag, limit), func(t *testing.T) {
				run(t, func(w *world) { w.equal("refusals", w.moveBesideGrowth(limit, lag), refusals) })
			})
		}
	}
}
