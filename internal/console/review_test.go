package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/console"
	"github.com/realmfs/realmfs/internal/console/preview"
	"github.com/realmfs/realmfs/internal/frames"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// hostileName has all that oiiotool would expand, or take for an option.
const hostileName = "-o {TOP.width}#@%04d."

// studio is a cluster whose sequence /sq has the range 1-6, with a console that makes pictures.
type studio struct {
	*testing.T
	c          *client.Client
	fs         *client.FS
	cluster    *local.Cluster
	url        string
	red, green []byte // EXR files.
}

func exr(t *testing.T, colour string) []byte {
	path := filepath.Join(t.TempDir(), "frame.exr")
	output, err := exec.Command("oiiotool", "--pattern", "constant:color="+colour, "320x180", "3", "-d", "half", "--compression", "none", "-o", path).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	data, err := os.ReadFile(path)
	check(t, err)
	return data
}

func (s *studio) render(dir string, first, last int, data []byte) {
	check(s.T, s.fs.MkdirAll(s.Context(), dir, 0o755))
	for n := first; n <= last; n++ {
		check(s.T, s.fs.WriteFile(s.Context(), fmt.Sprintf("%s/%s%d.exr", dir, hostileName, n), data))
	}
}

func (s *studio) snapshot(dir, name string) {
	check(s.T, s.fs.Mkdir(s.Context(), dir+"/.snap/"+name, 0o755))
}

func (s *studio) declare(value string) {
	node, err := s.fs.Resolve(s.Context(), "/sq")
	check(s.T, err)
	check(s.T, s.c.SetXattr(s.Context(), node, frames.RangeAttribute, []byte(value), 0))
}

func TestReviewingFrames(t *testing.T) {
	labtest.NeedTool(t, "oiiotool")
	s := &studio{T: t, cluster: labtest.Start(t, local.Options{Stores: 4, Shards: 2}), red: exr(t, "1,0,0"), green: exr(t, "0,1,0")}
	s.url, s.c = serve(t, s.cluster, console.Config{Status: s.cluster.Status, Tool: preview.Find()})
	s.fs = s.c.FS()
	s.render("/sq/a", 1, 6, s.red)
	s.declare("1-6")
	s.testMarks()

	b := startBrowser(t)
	b.call("Page.navigate", args{"url": s.url + "/#token=" + token + "&shot=/sq/a"})
	s.testPictures(b)
	s.testAncestor(b)
	s.testActivity(b)
	s.testDeadStore(b)
}

// mark asks once for the verdict on /sq/a. It is empty while that is being checked.
func (s *studio) mark() string {
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, s.url+"/api/shots", nil)
	check(s.T, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	check(s.T, err)
	defer response.Body.Close()
	var shots []struct {
		Path string
		Mark struct{ Verdict string }
	}
	check(s.T, json.NewDecoder(response.Body).Decode(&shots))
	for _, shot := range shots {
		if shot.Path == "/sq/a" {
			return shot.Mark.Verdict
		}
	}
	return "absent"
}

// No answer that follows a change may still have the earlier verdict.
func (s *studio) testMarks() {
	becomes := func(after, want string) {
		s.Helper()
		labtest.Eventually(s.T, patience, func() error {
			got := s.mark()
			if got == "" {
				return fmt.Errorf("there is no mark after %s", after)
			} else if got != want {
				s.Fatalf("after %s the mark is %s, want %s", after, got, want)
			}
			return nil
		})
	}
	s.snapshot("/sq/a", "good")
	becomes("the first snapshot", "safe")
	s.declare("1-7")
	becomes("a longer range above it", "unfinished")
	s.declare("1-6")
	becomes("the old range", "safe")
	s.render("/sq/a", 3, 3, s.red[:len(s.red)/2])
	s.snapshot("/sq", "cut")
	becomes("an ancestor's snapshot of a cut frame", "unfinished")
	check(s.T, s.fs.Rmdir(s.Context(), "/sq/.snap/cut"))
	becomes("the deletion of that", "safe")
	check(s.T, s.fs.Mkdir(s.Context(), "/sq/a/below", 0o755))
	s.snapshot("/sq/a/below", "newer")
	becomes("a snapshot further down", "overtaken")
	s.snapshot("/sq/a", "cut")
	becomes("its own snapshot of the cut frame", "unfinished")

	// Frame 2 is whole at both ends, and broken in between.
	broken := append([]byte{}, s.red...)
	copy(broken[len(broken)/2:], strings.Repeat("\xff", 8<<10))
	s.render("/sq/a", 1, 1, s.green)
	s.render("/sq/a", 2, 2, broken)
	check(s.T, s.fs.Unlink(s.Context(), "/sq/a/"+hostileName+"4.exr"))
	open, err := s.fs.Open(s.Context(), "/sq/a/"+hostileName+"5.exr", os.O_WRONLY, 0)
	check(s.T, err)
	_, err = open.WriteAt(s.Context(), s.red[:10], 0)
	check(s.T, err)
	s.snapshot("/sq/a", "night")
	check(s.T, open.Close(s.Context()))
}

// colour says whether the middle of an image is red or green, as the browser has decoded it.
const colour = `e.naturalWidth > 0 && (c => (c.drawImage(e, 0, 0, 3, 3), [...c.getImageData(1, 1, 1, 1).data].map(v => +(v > 128)).join("")))(
	new OffscreenCanvas(3, 3).getContext("2d")).replace("1001", "red").replace("0101", "green")`

func (s *studio) testPictures(b *browser) {
	thumbnail := func(n int) string { return fmt.Sprintf(".thumbnails [value='%d']", n) }
	b.expect(thumbnail(1)+" img", colour, "green")
	b.expect(thumbnail(6)+" img", colour, "red")
	for n, words := range map[int]string{2: "cannot be decoded", 3: "cut short", 4: "missing", 5: "being written"} {
		b.await(thumbnail(n), words)
	}
	b.photograph("thumbnails")

	b.click(thumbnail(1))
	b.choose("#beside", "good")
	b.expect("figure:first-child img", colour, "green")
	b.expect("figure:nth-child(2) img", colour, "red")
	b.await("figure:nth-child(2)", "a different file")
	b.photograph("side-by-side")
	// It notes what the left screen has as each frame comes up, and must skip none.
	b.on("#frame-number", `(window.seen = [], new MutationObserver(() => seen.at(-1)?.[0] === e.innerText ||
		seen.push(e.innerText + document.querySelector("figure .screen").innerText)).observe(e, {childList: true}), 0)`)
	b.click("#play")
	b.expect("body", "seen.slice(seen.findIndex(s => s[0] === '2')).slice(0, 6).join()", "2cannot be decoded,3cut short or damaged,4missing,5being written,6,1")
	b.click("#close-viewer")
}

func (s *studio) testAncestor(b *browser) {
	s.render("/sq/b", 1, 6, s.red)
	s.snapshot("/sq", "evening")
	s.render("/sq/a", 6, 6, s.green)
	s.render("/sq/b", 6, 6, s.green)
	b.await("#snapshots", "evening of sq")
	b.choose("#subdirs", "..")
	b.expect("#shot-path", "e.innerText", "/sq")
	b.expect("#subdirs", `[...e.options].some(o => o.text.startsWith("a"))`, true) // The earlier list has "below".
	b.choose("#subdirs", "b")                                                      // It has no snapshot of its own.
	b.await("#origin", "Taken of /sq")
	b.await("#verdict", "Safe to review")
	b.click("#hold")
	b.await("#name", "Held")
	b.click("#rollback")
	b.await("dialog .preview", "revert")
	b.click("[type=submit]")
	b.await("#toast", "To undo that, roll back to "+client.UndoPrefix)
	for dir, want := range map[string][]byte{"/sq/a/": s.green, "/sq/b/": s.red} {
		if got, err := s.fs.ReadFile(s.Context(), dir+hostileName+"6.exr"); string(got) != string(want) {
			s.Errorf("%s has the wrong frame after only /sq/b was rolled back (%v)", dir, err)
		}
	}
}

func (s *studio) testActivity(b *browser) {
	b.click("#tab-activity")
	b.choose("#rank", "By bytes")
	labtest.Eventually(s.T, patience, func() error {
		s.render("/sq/busy", 1, 6, s.red)
		time.Sleep(100 * time.Millisecond)
		got := b.on("body", "[...document.querySelectorAll('#activity tr:nth-child(2) :first-child:is(td)')].map(td => td.innerText).join()")
		if got != "render042,/sq/busy" {
			return fmt.Errorf("the busiest are %q", got)
		}
		return nil
	})
	b.photograph("activity")
	b.click("#busy-dirs a")
	b.await("#absent", "No snapshot holds this directory")
}

func (s *studio) testDeadStore(b *browser) {
	check(s.T, s.cluster.Kill(s.cluster.Nodes(local.Store)[1]))
	b.await("#health-brief", "1 problem")
	b.click("#health-brief")
	b.await("#problems", "store.1")
	b.await("#problems", "lack 1 of their 3 stores")
	b.await("#capacity", "free of")
	b.await("#costliest", "/sq/a · good")
	b.photograph("dead-store")
	b.click("#costliest a[title$=good]")
	b.await("#verdict", "Safe to review")
}
