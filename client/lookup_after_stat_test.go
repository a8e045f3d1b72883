package client_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// A mount lets a path go on from a removed directory, though the shard's refusal brings no record and no position.
func TestAStepFromARemovedDirectoryAsksTheShard(t *testing.T) {
	runWith(t, sim.Options{Configure: func(config *client.Config) { config.NoReadLeases = true }}, func(w *world) {
		w.mkdir(w.b, "d")
		w.mkdir(w.b, ".snap/s")
		dir := w.ref("d")
		snapDir := client.Place{Dir: dir, Name: ".snap"}
		snapshot := client.Place{Dir: w.ref("d/.snap"), Name: fmt.Sprint("_s_", client.Root.Ino)}
		w.ok(w.b.FS().Rmdir(w.ctx, "d"))
		w.ok(w.b.Sync(w.ctx))
		for w.a.Exists(w.ctx, dir) && w.ctx.Err() == nil { // This keeps the record recent, as a pause of the clocks would.
			time.Sleep(10 * time.Millisecond)
		}
		w.ok(second(w.a.Lookup(w.ctx, snapshot)))
		w.ok(w.b.FS().Rmdir(w.ctx, ".snap/s"))
		w.fails(second(w.a.Stat(w.ctx, dir, client.Latest)), syscall.ESTALE)
		for _, at := range []client.Place{snapshot, snapDir} {
			_, err := w.a.LookupAfterStat(w.ctx, at)
			if errno := client.Errno(err); errno != syscall.ENOENT && errno != syscall.ESTALE {
				t.Errorf("%s is gone, but its lookup gave %v", at.Name, err)
			}
		}
	})
}
