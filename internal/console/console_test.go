package console_test

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/png"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/console"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

const (
	token = "sesame"
	shot  = "/shows/heron/sq10"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// studio is a real cluster, with its console and a client.
type studio struct {
	t       *testing.T
	cluster *local.Cluster
	url     string
	client  *client.Client
	fs      *client.FS
}

func (s *studio) save(path, data string) {
	s.t.Helper()
	check(s.t, s.fs.WriteFile(s.t.Context(), path, []byte(data)))
}

func (s *studio) wantFile(path, want string) {
	s.t.Helper()
	if data, err := s.fs.ReadFile(s.t.Context(), path); string(data) != want {
		s.t.Fatalf("%s has %q, %v; want %q", path, data, err, want)
	}
}

func (s *studio) declare(dir, frameRange string) {
	s.t.Helper()
	node, err := s.fs.Resolve(s.t.Context(), dir)
	check(s.t, err)
	check(s.t, s.client.SetXattr(s.t.Context(), node, frames.RangeAttribute, []byte(frameRange), 0))
}

func newStudio(t *testing.T, options local.Options) *studio {
	options.Stores, options.Shards = 3, 2
	cluster := labtest.Start(t, options)
	c, err := client.Connect(t.Context(), client.Config{Metas: cluster.MetaAddresses(), Credential: cluster.Credential()})
	check(t, err)
	t.Cleanup(func() { c.Close(t.Context()) })
	return &studio{t: t, cluster: cluster, client: c, fs: c.FS()}
}

// start serves the console of a real cluster, whose status is padded to 600 stores.
func start(t *testing.T) *studio { return startWith(t, local.Options{}) }

func startWith(t *testing.T, options local.Options) *studio {
	s := newStudio(t, options)
	cluster := s.cluster
	network := transport.New()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	config := console.Config{Network: network, Metas: cluster.MetaAddresses(), Token: token, Log: slog.New(slog.DiscardHandler)}
	config.Status = func(ctx context.Context) (*admin.Report, error) {
		report, err := cluster.Status(ctx)
		for err == nil && len(report.Stores) < 600 {
			store := admin.StoreReport{Name: fmt.Sprint("store.", len(report.Stores)), State: admin.Up}
			if len(report.Stores) == 417 {
				store.State = admin.Silent
				report.Ill(admin.Trouble{What: "store.417 does not answer"})
			}
			report.Stores = append(report.Stores, store)
		}
		return report, err
	}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := console.Serve(t.Context(), listener, config); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		serving.Wait()
		network.Close()
	})
	s.url = "http://" + listener.Addr().String()
	return s
}

func TestConsole(t *testing.T) {
	t.Parallel()
	s := start(t)
	url, c := s.url, s.client
	check(t, c.FS().MkdirAll(t.Context(), shot, 0o755))
	t.Run("only the token's owner gets in", func(t *testing.T) { testRefusals(t, url, c) })
	t.Run("in a browser", func(t *testing.T) {
		b := startBrowser(t)
		b.call("Page.navigate", args{"url": url})
		b.await("#trouble", "token")
		b.call("Page.navigate", args{"url": "about:blank"})
		b.call("Page.navigate", args{"url": url + "/#token=" + token})
		b.await("#rows", "Take the first")
		testReview(t, b, c.FS())
		testVerdicts(t, b, s)
		testScale(t, b, c.FS())
		testSpace(t, b, s)
		testSilentServer(t, b)
	})
}

func testSpace(t *testing.T, b *browser, s *studio) {
	check(t, s.fs.MkdirAll(t.Context(), "/films/<b>large/sq1", 0o755))
	check(t, s.fs.MkdirAll(t.Context(), "/films/0-empty", 0o755))
	s.save("/films/<b>large/sq1/frame", strings.Repeat("x", 3072))
	b.on("body", "location.hash += '&space=/films'")
	b.await("#space-dirs tr:nth-child(2)", "<b>large")
	b.await("#space-dirs tr:nth-child(2)", "3.0 KiB")
	b.click("#space-dirs tr:nth-child(2) a")
	b.await("#space-dirs", "sq1")
	b.click("#space-up a")
	b.await("#space-dirs", "0-empty")
	b.photograph("space")
}

// The browser holds every call back, as if the console's machine had lost its power.
func testSilentServer(t *testing.T, b *browser) {
	b.await("#health-brief", "problem")
	b.call("Fetch.enable", args{"patterns": []args{{"urlPattern": "*/api/*"}}})
	b.await("#health-brief", "Unknown")
	b.await("#trouble", "does not answer")
}

func testRefusals(t *testing.T, url string, c *client.Client) {
	const create, good = "/api/snapshot?name=x&path=" + shot, "Bearer " + token
	for _, test := range []struct {
		method, path, authorization, origin string
		want                                int
	}{
		{"GET", "/api/shots", "", "", http.StatusUnauthorized},
		{"POST", create, "", "", http.StatusUnauthorized},
		{"POST", create, "Bearer ", "", http.StatusUnauthorized},
		{"POST", create, good, "http://elsewhere.example", http.StatusForbidden},
		{"GET", create, good, "", http.StatusNotFound},
		{"POST", "/api/snapshot?name=_x&path=/", good, "", http.StatusBadRequest},
		{"POST", "/api/snapshot?path=/nowhere", good, "", http.StatusNotFound},
		{"POST", "/api/rollback?dir=1025&sequence=1", good, "", http.StatusNotFound},
		{"POST", "/api/hold?dir=0&sequence=x", good, "", http.StatusBadRequest},
		{"GET", "/api/shots", good, "", http.StatusOK},
	} {
		request, err := http.NewRequestWithContext(t.Context(), test.method, url+test.path, nil)
		check(t, err)
		request.Header.Set("Authorization", test.authorization)
		request.Header.Set("Origin", test.origin)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		if response.Body.Close(); response.StatusCode != test.want {
			t.Errorf("%+v: got %s", test, response.Status)
		}
	}
	if taken, err := c.FS().ReadDir(t.Context(), shot+"/.snap"); err != nil || len(taken) > 0 {
		t.Fatalf("refused calls left %v, %v", taken, err)
	}
}

func testReview(t *testing.T, b *browser, fs *client.FS) {
	ctx := t.Context()
	frame := func(n int) string { return fmt.Sprintf("%s/beauty.%d.exr", shot, n) }
	for n, data := range map[int]string{1001: "good", 1002: "good", 1005: ""} {
		check(t, fs.WriteFile(ctx, frame(n), []byte(data)))
	}
	_, err := fs.Open(ctx, frame(1006), os.O_WRONLY|os.O_CREATE, 0o644)
	check(t, err)

	const name = "<img src=x onerror=boom()>"
	b.click("#take")
	b.write("[name=path]", shot)
	b.write("[name=name]", "_bad")
	b.click("[type=submit]")
	b.await("dialog .error", "must not")
	b.write("[name=name]", name)
	b.click("[type=submit]")
	b.await("#name", name)
	b.await("#verdict", "Not ready")
	b.await("#frames", "missing 1003–1004\nempty 1005–1006\ncut short or damaged 1001–1002\nbeing written 1006")

	b.click("#hold")
	b.await("#name", "Held")
	if fs.Rmdir(ctx, shot+"/.snap/"+name) == nil {
		t.Fatal("a held snapshot was deleted")
	}

	check(t, fs.WriteFile(ctx, frame(1001), []byte("bad")))
	check(t, fs.WriteFile(ctx, frame(1002), []byte("bad")))
	b.click("#rollback")
	b.await("dialog .preview", "revert\nbeauty.1001-1002.exr")
	b.photograph("rollback")
	b.click("[type=submit]")
	b.await("#outcome", "What it held before")
	b.await("#snapshots", client.UndoPrefix)
	b.await("#diff", "Nothing has changed")
	if data, err := fs.ReadFile(ctx, frame(1001)); string(data) != "good" {
		t.Fatalf("after the rollback: %q, %v", data, err)
	}
	b.click("#snapshots a")
	b.await("#name", client.UndoPrefix)
	b.await("#diff", "changed\nbeauty.1001-1002.exr")
	b.await("#frees", "6 B")
}

func testVerdicts(t *testing.T, b *browser, s *studio) {
	const dir = "/shows/heron/sq20"
	ctx, fs := t.Context(), s.fs
	check(t, fs.MkdirAll(ctx, dir+"/fx", 0o755))
	var picture bytes.Buffer
	check(t, png.Encode(&picture, image.NewGray(image.Rect(0, 0, 8, 8))))
	render := func(pass string, first, last int, data []byte) {
		for n := first; n <= last; n++ {
			check(t, fs.WriteFile(ctx, fmt.Sprintf("%s/%s.%d.png", dir, pass, n), data))
		}
	}
	take := func(name, verdict string) {
		b.click("#take")
		b.write("[name=path]", dir)
		b.write("[name=name]", name)
		b.click("[type=submit]")
		b.await("#name", name)
		b.await("#verdict", verdict)
		b.photograph(name)
	}
	render("beauty", 1001, 1010, picture.Bytes())
	render("beauty", 1011, 1011, picture.Bytes()[:40])
	render("depth", 1001, 1024, picture.Bytes())
	render("fx/smoke", 1013, 1018, picture.Bytes())
	take("early", "Not ready: 1 unfinished")
	b.await("#frames", "missing 1012–1024\ncut short or damaged 1011")
	if at := b.on(".sequence:nth-child(3) i.done", "e.style.left + ' ' + e.style.width"); at != "50% 25%" {
		t.Errorf("frames 1013 to 1018 of an axis from 1001 to 1024 are drawn at %v", at)
	}

	render("beauty", 1011, 1024, picture.Bytes())
	take("undeclared", "Frame range unknown")
	s.declare("/shows/heron", "1001-1024")
	take("inherited", "Not ready: 1 unfinished")
	s.declare(dir+"/fx", "1013-1018")
	take("declared", "Frames were written again")
	b.await("#frames", "written again 1011")
	shot, err := fs.Stat(ctx, dir)
	check(t, err)
	check(t, s.client.SetXattr(ctx, shot.Node, frames.IgnoreAttribute, []byte("beauty.*"), 0))
	take("ignored", "Complete")
	render("fx/smoke", 1013, 1014, picture.Bytes())
	take("half", "Frames were written again")
	b.await("#frames", "written again 1013–1014")
	render("fx/smoke", 1015, 1018, picture.Bytes())
	check(t, fs.Symlink(ctx, "/scratch", dir+"/matte"))
	take("linked", "Cannot be checked")
	b.await("#frames", "matte: a symbolic link that leads out of the tree")
	check(t, fs.WriteFile(ctx, dir+"/poster.png", picture.Bytes()[:40]))
	take("poster", "Not ready: 1 unfinished picture")
}

// awaitSaves keeps saving, since the timeline may change leaders at any time, and a
// new one has heard of no earlier save.
func awaitSaves(t *testing.T, b *browser, fs *client.FS, meanwhile ...func()) {
	var saving sync.WaitGroup
	done := make(chan struct{})
	defer saving.Wait()
	defer close(done)
	saving.Go(func() {
		for {
			if err := fs.WriteFile(t.Context(), "/saved", []byte("pixels")); err != nil {
				t.Error(err)
				return
			}
			select {
			case <-done:
				return
			case <-time.After(time.Second):
			}
		}
	})
	b.await("#saves-brief", "p99")
	for _, look := range meanwhile {
		look()
	}
}

func testScale(t *testing.T, b *browser, fs *client.FS) {
	var taking errgroup.Group
	taking.SetLimit(64)
	for i := range 1998 { // Half of them in one shot.
		dir := fmt.Sprint("/shows/wren/sq", 10+i%50*(i/50%2))
		if i < 100 {
			check(t, fs.MkdirAll(t.Context(), dir, 0o755))
		}
		taking.Go(func() error { return fs.Mkdir(t.Context(), fmt.Sprint(dir, "/.snap/take-", i), 0o755) })
	}
	check(t, taking.Wait())
	b.await("#census", "52 shots, 2,008 snapshots")
	b.write("#filter", "WREN/sq10")
	b.await("#census", "1 shot, 1,020 snapshots")
	b.write("#filter", "sq1")
	const row = "#rows .row:nth-child(2) > a"
	if !b.survivesPress(row, "import('./shots.js').then(shots => shots.refreshShots())") {
		t.Error("a refresh took a button from under the mouse, which loses the click")
	}
	began := time.Now()
	b.click(row)
	b.await("#frames", "no frames")
	t.Logf("choosing a shot of 1,020 snapshots took %v", time.Since(began))
	b.photograph("many-snapshots")

	b.click("#tab-cluster")
	b.await("#figures", "599 of 600")
	b.await("#problems", "store.417")
	awaitSaves(t, b, fs, func() { b.await("#busiest-dirs", "Written/s") })
	b.click("#stores [title='store.417'] .silent")
	b.await("#store", "store.417")
	b.photograph("many-stores")
	if address := b.on("body", "location.href").(string); strings.Contains(address, token) {
		t.Errorf("the address bar still shows %s", address)
	}
}
