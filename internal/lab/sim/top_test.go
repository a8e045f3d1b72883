package sim

import (
	"context"
	"flag"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/realm"
)

var topClients = flag.Int("top-clients", 60, "how many clients TestTopFindsTheBusiestOfACrowd starts")

// Each of a crowd saves a small file every three seconds. One more client keeps making names, one
// writes large files, one reads a large file, and one reads the same bytes from its cache.
func TestTopFindsTheBusiestOfACrowd(t *testing.T) {
	directed(t, Options{}, func(ctx context.Context, c *Cluster, must func(error)) {
		const shots, mib = 20, 1 << 20
		setup := c.Connect("setup").FS()
		for _, dir := range []string{"scratch", "sim", "textures", "cached"} {
			must(setup.Mkdir(ctx, dir, 0o755))
		}
		for i := range shots {
			must(setup.Mkdir(ctx, fmt.Sprint("shot", i), 0o755))
		}
		for i := range 30 {
			must(setup.WriteFile(ctx, fmt.Sprint("textures/", i), make([]byte, mib)))
		}
		must(setup.WriteFile(ctx, "cached/f", make([]byte, mib)))

		var working sync.WaitGroup
		stop := make(chan struct{})
		work := func(c *client.Client, first, every time.Duration, step func(fs *client.FS, i int) error) {
			working.Go(func() {
				time.Sleep(first)
				for i, ticker := 0, time.NewTicker(every); ; i++ {
					if err := step(c.FS(), i); err != nil {
						t.Error(err)
					}
					select {
					case <-ticker.C:
					case <-stop:
						return
					}
				}
			})
		}
		crowd := make([]*client.Client, *topClients)
		for i := range crowd {
			working.Go(func() { crowd[i] = c.Connect(fmt.Sprint("render", i)) })
		}
		working.Wait()
		for n, render := range crowd {
			work(render, 3*time.Second*time.Duration(n)/time.Duration(len(crowd)), 3*time.Second, func(fs *client.FS, i int) error {
				return fs.WriteFile(ctx, fmt.Sprint("shot", n%shots, "/", n, ".", i), make([]byte, 300))
			})
		}
		read := func(fs *client.FS, path string) error { _, err := fs.ReadFile(ctx, path); return err }
		work(c.Connect("namer"), 0, time.Second/20, func(fs *client.FS, i int) error { return fs.Symlink(ctx, "x", fmt.Sprint("scratch/", i)) })
		work(c.Connect("writer"), 0, time.Second/2, func(fs *client.FS, _ int) error { return fs.WriteFile(ctx, "sim/f", make([]byte, mib)) })
		work(c.Connect("reader"), 0, time.Second, func(fs *client.FS, i int) error { return read(fs, fmt.Sprint("textures/", i)) })
		work(c.Connect("rereader"), 0, time.Second/4, func(fs *client.FS, _ int) error { return read(fs, "cached/f") })

		top := func(byBytes bool) *admin.TopReport {
			report, err := admin.Top(ctx, c.Net.Node("operator"), Names(c.Metas), admin.TopOptions{Limit: 30, ByBytes: byBytes})
			must(err)
			return report
		}
		time.Sleep(10 * time.Second)
		checkTop(t, top(false), top(true), shots)
		c.Net.Pause(c.Router.Leader(realm.Timeline))
		time.Sleep(12 * time.Second)
		if after := top(true); len(after.Clients) == 0 || after.Clients[0].Name != "writer" {
			t.Errorf("a new leader lists %+v", after.Clients)
		}
		close(stop)
		working.Wait()
		time.Sleep(10 * time.Second)
		if idle := top(false); idle.ActiveSessions > 0 || len(idle.Dirs) > 0 {
			t.Errorf("ten seconds after the work: %+v", idle)
		}
	})
}

func checkTop(t *testing.T, byCalls, byBytes *admin.TopReport, shots int) {
	near := func(what string, got, want float64) {
		t.Logf("%s: %.1f, of %.1f", what, got, want)
		if math.Abs(got-want) > want/3 { // One step more or less may fall into three seconds.
			t.Errorf("%s is too far off", what)
		}
	}
	namer, writer, reader := byCalls.Clients[0], byBytes.Clients[0], byBytes.Clients[1]
	got := fmt.Sprintln(namer.Name, namer.BusiestDir, writer.Name, writer.BusiestDir, reader.Name, reader.BusiestDir, byBytes.Dirs[0].Path, byBytes.Dirs[1].Path)
	if want := "namer /scratch writer /sim reader /textures /sim /textures\n"; got != want {
		t.Errorf("the busiest are %s, want %s", got, want)
	}
	near("the namer's calls", namer.Calls, 40) // Each name takes a check of its path, and a commit.
	near("the writer's bytes", writer.WrittenBytes, 2<<20)
	near("the bytes that all read from the stores", byBytes.Total.ReadBytes, 1<<20)
	near("the clients in a shot", float64(byBytes.Dirs[2].Clients), float64(*topClients/shots))
	var saved float64
	for _, dir := range byBytes.Dirs[2 : 2+shots] {
		saved += dir.WrittenBytes
	}
	near("the crowd's bytes", saved, float64(100**topClients))
}
