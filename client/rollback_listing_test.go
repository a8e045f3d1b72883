package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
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
