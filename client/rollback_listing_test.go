package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestReadDirStartsAgainAfterARollback(t *testing.T) {
	run(t, func(w *world) {
		const frames = 600 // More than a page.
		w.mkdir(w.b, "shot")
		for i := range frames {
			w.ok(w.b.FS().Symlink(w.ctx, "frame", fmt.Sprintf("shot/%04d.take1", i)))
		}
		shot := w.stat(w.b, "shot").Node
		take1, err := w.b.CreateSnapshot(w.ctx, shot, "take1", client.SnapshotOptions{})
		w.ok(err)
		for _, frame := range []string{"shot/0000", "shot/0599"} {
			w.ok(w.b.FS().Rename(w.ctx, frame+".take1", frame+".take2", 0))
		}

		var pages atomic.Int32
		asked, proceed := make(chan struct{}), make(chan struct{})
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.From == "a" && call.Request.Method == wire.List.ID && pages.Add(1) == 2 {
				close(asked)
				<-proceed
			}
			return simnet.Fate{}
		})
		var entries []client.Entry
		listed := background(func() (err error) {
			entries, err = w.a.FS().ReadDir(w.ctx, "shot")
			return err
		})
		<-asked
		w.ok(second(w.b.Rollback(w.ctx, client.Place{Dir: shot}, take1, client.RestoreOptions{})))
		close(proceed)
		w.ok(listed())
		w.equal("names", len(entries), frames)
		w.equal("the ends", entries[0].Name+" "+entries[frames-1].Name, "0000.take1 0599.take1")
	})
}

// A rollback stores names without their tags, which a listing must then look up.
func TestAPageIsOfOneStateThoughItsTagsComeLater(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.b, "shot")
		w.save(w.b, "shot/frame", []byte("take 1"))
		shot := w.stat(w.b, "shot").Node
		take1, err := w.b.CreateSnapshot(w.ctx, shot, "take1", client.SnapshotOptions{})
		w.ok(err)
		w.ok(w.b.FS().Unlink(w.ctx, "shot/frame"))
		w.ok(second(w.b.Rollback(w.ctx, client.Place{Dir: shot}, take1, client.RestoreOptions{})))
		listed := w.stat(w.b, "shot/frame").Node
		w.save(w.b, "shot/frame.tmp", []byte("take 2"))

		proceed := make(chan struct{})
		intercept(w, wire.Lookup, func(_ *pb.LookupRequest, call simnet.Call) (fate simnet.Fate) {
			if call.From == "a" {
				fate.HoldRequest = proceed
			}
			return fate
		})
		var page client.Page
		listing := meanwhile(func() (err error) {
			page, err = w.a.List(w.ctx, shot, "", 0, false)
			return err
		})
		w.ok(w.b.FS().Rename(w.ctx, "shot/frame.tmp", "shot/frame", 0))
		close(proceed)
		w.ok(listing())
		w.equal("the names", len(page.Entries), 2)
		w.equal("the frame that is listed beside its successor", page.Entries[0].Node.Ino, listed.Ino)
	})
}
