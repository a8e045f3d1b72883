package client_test

import (
	"os"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

func TestSettingTheMtimeOfAWrittenFileSparesItsCloseACommit(t *testing.T) {
	run(t, func(w *world) {
		for rounds, want := range map[int]struct{ commits, acquires int }{1: {2, 0}, 5: {7, 1}} {
			before := w.a.Counters()
			f := w.open(w.a, "f", os.O_CREATE|os.O_EXCL|os.O_WRONLY)
			for i := range rounds {
				w.write(f, i, []byte("x"))
				w.ok(second(w.a.SetAttr(w.ctx, f.Node(), client.AttrChange{Mtime: new(int64(7))})))
			}
			w.equal("unfinished while it is open", w.stat(w.b, "f").Writing, true)
			w.ok(f.Close(w.ctx))
			time.Sleep(time.Second)
			after, attr := w.a.Counters(), w.stat(w.b, "f")
			w.equal("commits", after.Commits-before.Commits, want.commits)
			w.equal("requests for the lease", after.Calls["acquire"]-before.Calls["acquire"], want.acquires)
			w.equal("size, mtime and unfinished", []any{attr.Size, attr.Mtime, attr.Writing}, []any{rounds, 7, false})
			w.ok(w.b.FS().Unlink(w.ctx, "f"))
		}
	})
}
