package mount

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/mount/device"
)

// A mount that is told to stop fails the writes that wait, and only then closes its client. A release can come in between.
func TestAStoppingMountFinishesAFileOnlyBeforeItFailsWrites(t *testing.T) {
	for delay, isCut := range map[time.Duration]bool{100 * time.Millisecond: false, time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cluster := t.Context(), sim.Start(t, sim.Options{})
			c := cluster.Connect("a")
			f := newLobby(ctx, "", Config{Log: slog.Default()}).fileSystem
			f.client, f.kernel = c, &device.Device{}
			made, name := fuse.CreateOut{}, "cache.0001.vdb"
			top := f.table.Permanent(client.Attr{Node: client.Root, Mode: fuse.S_IFDIR})
			if status := f.Create(nil, &fuse.CreateIn{InHeader: fuse.InHeader{NodeId: top.Number}, Flags: uint32(os.O_WRONLY), Mode: 0o644}, name, &made); !status.Ok() {
				t.Fatal(status)
			}
			released := make(chan struct{})
			time.AfterFunc(delay, func() {
				f.Release(nil, &fuse.ReleaseIn{InHeader: fuse.InHeader{NodeId: made.NodeId}, Fh: made.Fh})
				close(released)
			})
			f.beginStopping()
			<-released
			if err := c.Close(ctx); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Second)
			if attr, err := cluster.Connect("b").Lookup(ctx, client.Place{Dir: client.Root, Name: name}); err != nil || attr.Writing != isCut {
				t.Errorf("released after %v, unfinished is %v (%v)", delay, attr.Writing, err)
			}
		})
	}
}
