package client_test

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// A reader of one directory is paused. On another mount, one program then saves into that
// directory, while a second writes a line to its log and takes a snapshot of a different one.
func TestAPausedReaderOfAnotherDirectoryDelaysNoSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), sim.Start(t, sim.Options{Shards: 1})
		reader, desk := cluster.Connect("reader"), cluster.Connect("desk")
		ok := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		ok(desk.FS().Mkdir(ctx, "assets", 0o755))
		ok(desk.FS().Mkdir(ctx, "shot", 0o755))
		ok(desk.FS().WriteFile(ctx, "assets/tree", []byte("tree")))
		shot, err := desk.FS().Resolve(ctx, "shot")
		ok(err)
		log, err := desk.FS().Open(ctx, "shot/log", os.O_WRONLY|os.O_CREATE, 0o644)
		ok(err)

		snapshot := func(name string, pause bool) time.Duration {
			time.Sleep(3 * time.Second)
			_, err := reader.FS().ReadFile(ctx, "assets/tree")
			ok(err)
			time.Sleep(5 * time.Millisecond)
			if pause {
				cluster.Net.Pause("reader")
				defer cluster.Net.Resume("reader")
			}
			saved := make(chan error, 1)
			go func() { saved <- desk.FS().WriteFile(ctx, "assets/"+name, nil) }()
			time.Sleep(5 * time.Millisecond)
			_, err = log.Append(ctx, []byte("taking a snapshot\n"))
			ok(err)
			began := time.Now()
			_, err = desk.CreateSnapshot(ctx, shot, name, client.SnapshotOptions{})
			took := time.Since(began)
			ok(err)
			ok(<-saved)
			return took
		}
		usual, beside := snapshot("control", false), snapshot("paused", true)
		t.Logf("a snapshot took %v while the reader ran, and %v while it was paused", usual, beside)
		if beside > usual+100*time.Millisecond {
			t.Error("the snapshot waited for a client that could not be reached")
		}
	})
}
