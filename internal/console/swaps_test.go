package console_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// These tests are about directories that take each other's paths.

// render writes whole frames from 1 on, of a width that tells their takes apart.
func (s *studio) render(dir string, last, width int) {
	s.t.Helper()
	check(s.t, s.fs.MkdirAll(s.t.Context(), dir, 0o755))
	for n := 1; n <= last; n++ {
		s.save(fmt.Sprintf("%s/beauty.%04d.png", dir, n), picture(s.t, width))
	}
}

func picture(t *testing.T, width int) string {
	var data bytes.Buffer
	check(t, png.Encode(&data, image.NewGray(image.Rect(0, 0, width, 8))))
	return data.String()
}

func (s *studio) node(p string) client.Node {
	s.t.Helper()
	node, err := s.fs.Resolve(s.t.Context(), p)
	check(s.t, err)
	return node
}

func (s *studio) snapshot(dir, name string) uint64 {
	s.t.Helper()
	taken, err := s.client.CreateSnapshot(s.t.Context(), s.node(dir), name, client.SnapshotOptions{})
	check(s.t, err)
	return taken.Sequence
}

func (s *studio) move(from, to string) {
	s.t.Helper()
	check(s.t, s.fs.Rename(s.t.Context(), from, to, 0))
}

// replace moves a directory to the same path with "_old", and renders another in its place.
func (s *studio) replace(dir string) {
	s.t.Helper()
	s.move(dir, dir+"_old")
	s.render(dir, 8, 9)
}

// ask makes a call such as "GET diff", and returns its answer and the text of its error.
func (s *studio) ask(call string, arguments args) (answer map[string]any, refusal string) {
	s.t.Helper()
	values := url.Values{}
	for key, value := range arguments {
		values.Set(key, fmt.Sprint(value))
	}
	method, name, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+"/api/"+name+"?"+values.Encode(), nil)
	check(s.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	check(s.t, err)
	defer response.Body.Close()
	check(s.t, json.NewDecoder(response.Body).Decode(&answer))
	refusal, _ = answer["error"].(string)
	return answer, refusal
}

// wantRefusal wants none if the words are empty.
func (s *studio) wantRefusal(call string, arguments args, words string) {
	s.t.Helper()
	if answer, refusal := s.ask(call, arguments); !strings.Contains(refusal, words) || words == "" && refusal != "" {
		s.t.Errorf("%s %v gives %.300v, want the refusal %q", call, arguments, answer, words)
	}
}

// listed returns each row's verdict by its path. It is empty while it is not known.
func (s *studio) listed() map[string]string {
	answer, refusal := s.ask("GET shots", nil)
	if refusal != "" {
		s.t.Fatal(refusal)
	}
	kinds := map[string]string{}
	for _, each := range answer["shots"].([]any) {
		row := each.(map[string]any)
		verdict, _ := row["verdict"].(map[string]any)
		kinds[row["path"].(string)], _ = verdict["kind"].(string)
	}
	return kinds
}

func (s *studio) awaitVerdict(p, want string) {
	s.t.Helper()
	labtest.Eventually(s.t, patience, func() error {
		if all := s.listed(); all[p] != want {
			return fmt.Errorf("%s is not %s in %v", p, want, all)
		}
		return nil
	})
}

func TestAPathMeansWhatItDoesToTheCommands(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.declare("/", "1-8")
	// The directory itself is swapped, or one between it and the snapshot's.
	for _, test := range []struct{ top, swapped, later string }{
		{"/a", "/sq/sh", "mixed"}, // Its frames have taken the names of finished ones.
		{"/b", "/sq", "complete"},
	} {
		top, swapped := test.top, test.swapped
		dir, next := top+"/sq/sh", strings.Replace("/sq/sh", swapped, swapped+"_next", 1)
		s.render(dir, 5, 8)
		s.render(top+next, 8, 9)
		approved := s.snapshot(top, "approved")
		s.awaitVerdict(dir, "unfinished")
		s.awaitVerdict(top+next, "complete")
		s.move(top+swapped, top+swapped+"_old")
		s.move(top+swapped+"_next", top+swapped)
		if kind := s.listed()[dir]; kind != "" && kind != "ambiguous" {
			t.Errorf("just after the swap, %s is listed as %s", dir, kind)
		}
		s.awaitVerdict(dir, "ambiguous")
		if _, err := s.client.FindSnapshot(t.Context(), s.node(dir), "approved"); err == nil {
			t.Fatal("the commands do not refuse it")
		}
		shown := args{"dir": s.node(dir).Ino, "path": dir, "sequence": approved}
		for _, call := range []string{"GET frames", "GET diff", "POST rollback"} {
			s.wantRefusal(call, shown, "ambiguous")
		}
		s.wantRefusal("POST rollback", args{"dir": s.node(top).Ino, "path": top, "entry": "sq/sh/beauty.0001.png", "sequence": approved}, "ambiguous")
		s.wantRefusal("POST hold", shown, "")

		shown["sequence"] = s.snapshot(top, "later")
		s.awaitVerdict(dir, test.later)
		s.wantRefusal("GET diff", shown, "")
		shown["to"] = approved
		s.wantRefusal("GET diff", shown, "ambiguous")
	}
}

func TestCallsActOnTheDirectoryThatWasShown(t *testing.T) {
	t.Parallel()
	s := start(t)
	for _, dir := range []string{"/plain", "/caf\xe9"} {
		s.render(dir, 8, 8)
		shown := args{"dir": s.node(dir).Ino, "path": strings.ToValidUTF8(dir, "\ufffd"), "sequence": s.snapshot(dir, "approved"), "range": "1-8"}
		calls := []string{"GET history", "GET frames", "GET diff", "GET frees", "POST hold", "POST release", "POST range", "POST snapshot", "POST rollback"}
		for _, call := range calls {
			s.wantRefusal(call, shown, "")
		}
		s.replace(dir)
		s.save(dir+"_old/beauty.0009.png", "later")
		for _, call := range calls {
			s.wantRefusal(call, shown, "has been moved")
		}
		s.wantFile(dir+"_old/beauty.0009.png", "later")
	}

	// An earlier attempt is still reported.
	s.render("/repeated", 8, 8)
	shown := args{"dir": s.node("/repeated").Ino, "path": "/repeated", "sequence": s.snapshot("/repeated", "approved"), "id": "once"}
	s.wantRefusal("POST rollback", shown, "")
	s.replace("/repeated")
	if answer, _ := s.ask("POST rollback", shown); answer["repeated"] != true {
		t.Errorf("the repeat gives %v", answer)
	}
}

func (b *browser) openShot(s *studio, p string) {
	b.t.Helper()
	b.open(s.url + "/#token=" + token + "&shot=" + p)
	b.until("#review", "e.checkVisibility()")
}

func TestThePageRefusesSwappedDirectories(t *testing.T) {
	t.Parallel()
	s := start(t)
	b := startBrowser(t)
	s.declare("/", "1-8")
	testSwapBeforeOpening(t, b, s)
	testSwapBeforeUndo(b, s)
	testSwapBeforeUndoingARestore(b, s)
	testSwapUnderADialog(t, b, s)
}

func testSwapBeforeOpening(t *testing.T, b *browser, s *studio) {
	s.render("/sq/sh010", 5, 8)
	s.render("/sq/sh010_next", 8, 9)
	s.snapshot("/sq", "approved")
	s.move("/sq/sh010", "/sq/sh010_old")
	s.move("/sq/sh010_next", "/sq/sh010")
	b.openShot(s, "/sq/sh010")
	b.await("#frames", "ambiguous")
	b.await("#diff", "ambiguous")
	b.await(rowOf("/sq/sh010"), "Ambiguous")
	b.photograph("ambiguous")
	b.click("#rollback")
	b.await("dialog .preview", "ambiguous")
	if b.on("[type=submit]", "e.disabled") != true {
		t.Error("it can be confirmed")
	}
}

func testSwapBeforeUndo(b *browser, s *studio) {
	s.render("/sh030", 7, 8)
	s.snapshot("/sh030", "approved")
	s.render("/sh030", 6, 9)
	b.openShot(s, "/sh030")
	b.click("#rollback")
	b.await("dialog .preview", "revert")
	b.click("[type=submit]")
	b.await("#outcome", "What it held before")
	s.replace("/sh030")
	b.click("#undo")
	b.await("dialog .preview", "/sh030 has been moved")
	b.until("[type=submit]", "e.disabled")
	b.photograph("moved")
}

func testSwapBeforeUndoingARestore(b *browser, s *studio) {
	s.render("/reel/sq/sh040", 8, 8)
	s.snapshot("/reel", "approved")
	s.move("/reel/sq/sh040", "/trash")
	b.openShot(s, "/reel")
	b.click("#diff button")
	b.await("dialog .preview", "restore")
	b.click("[type=submit]")
	b.await("#outcome", "/reel/sq/sh040 was rolled back")
	b.await(rowOf("/reel/sq/sh040"), "No snapshot")
	b.click("#undo")
	b.await("dialog .preview", "remove")
	s.replace("/reel/sq/sh040")
	b.click("[type=submit]")
	b.await("dialog form > .error", "/reel/sq/sh040 has been moved")
	b.click("dialog .cancel")
	b.click("#undo")
	b.await("dialog .preview", "/reel/sq/sh040 has been moved")
}

func testSwapUnderADialog(t *testing.T, b *browser, s *studio) {
	for _, button := range []string{"rollback", "take", "range", "hold"} {
		dir := "/" + button
		s.render(dir, 7, 8)
		s.snapshot(dir, "approved")
		_, err := s.client.Hold(t.Context(), s.node(dir), "approved", 0)
		check(t, err)
		s.render(dir, 8, 9)
		b.openShot(s, dir)
		b.click("#" + button)
		b.until("[type=submit]", "e.checkVisibility() && !e.disabled")
		s.replace(dir)
		b.await("#snapshots", "No snapshot holds it") // The page behind the dialog has moved on.
		b.click("[type=submit]")
		b.await("dialog form > .error", dir+" has been moved")
		s.wantFile(dir+"_old/beauty.0008.png", picture(t, 9))
	}
}
