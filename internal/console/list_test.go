package console_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
)

// These tests are about what the page leaves out, or goes on saying.

func (s *studio) rollBack(dir, name string) {
	s.t.Helper()
	to, err := s.client.FindSnapshot(s.t.Context(), s.node(dir), name)
	check(s.t, err)
	_, err = s.client.Rollback(s.t.Context(), client.Place{Dir: s.node(dir)}, to, client.RestoreOptions{})
	check(s.t, err)
}

func TestARowStandsForTheLiveShot(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.declare("/", "1-8")
	s.render("/lone/sq/sh010", 8, 8)
	s.awaitVerdict("/lone/sq/sh010", "no_snapshot") // There is no snapshot anywhere.

	const dir = "/shows/a/b/c/d/sq/sh010"
	s.render(dir, 4, 8)
	s.snapshot(dir, "half")
	for n := 5; n <= 8; n++ {
		s.save(fmt.Sprintf("%s/beauty.%04d.png", dir, n), picture(t, 8))
	}
	s.snapshot(dir, "whole")
	s.save(dir+"/render.log", "done")
	s.awaitVerdict(dir, "complete")
	s.rollBack(dir, "half")
	s.awaitVerdict(dir, "changed")
	s.rollBack(dir, "whole")
	s.awaitVerdict(dir, "complete")
	check(t, s.fs.Unlink(t.Context(), dir+"/beauty.0003.png"))
	s.awaitVerdict(dir, "changed")

	s.render(dir+"_beside", 8, 8) // Only its neighbour has snapshots.
	s.awaitVerdict(dir+"_beside", "no_snapshot")
	s.snapshot("/lone", "nightly")
	s.awaitVerdict("/lone/sq/sh010", "complete")
	s.render("/lone/sq/sh020", 2, 8)
	s.awaitVerdict("/lone/sq/sh020", "no_snapshot")
}

func TestTheFilterFindsAllThatIsNotReady(t *testing.T) {
	t.Parallel()
	s := start(t)
	for n := range 30 {
		s.render(fmt.Sprint("/show/good/sh", n), 5, 8)
	}
	s.render("/show/bad/short/render", 4, 8)
	s.render("/show/bad/mixed", 5, 8)
	s.render("/show/bad/mixed", 2, 8)
	s.render("/show/bad/rangeless", 5, 8)
	for _, dir := range []string{"good", "bad/short", "bad/mixed"} {
		s.declare("/show/"+dir, "1-5")
	}
	s.snapshot("/show", "first")
	s.render("/show/bad/young", 5, 8)
	b := startBrowser(t)
	b.open(s.url + "/#token=" + token + "&filter=not+ready")
	want := func(paths ...string) {
		t.Helper()
		b.until("#rows", fmt.Sprintf(`document.querySelector("#pending").hidden &&
			[...e.querySelectorAll(".row > a")].map(a => a.title).join() == %q`, strings.Join(paths, ",")))
	}
	bad := []string{"/show/bad", "/show/bad/mixed", "/show/bad/rangeless", "/show/bad/short", "/show/bad/young"}
	want(slices.Concat([]string{"/show"}, bad)...)
	b.photograph("not-ready")

	// Whenever the list lacks a shot that is not ready, the page must say that it is incomplete.
	b.write("#filter", " BAD  Not  Ready")
	want(bad...)
	b.on("#overview", `void (window.said = [], new MutationObserver(() => {
		if (e.querySelectorAll(".row").length < 5) said.push(e.querySelector("#pending").innerText + e.querySelector("#rows p")?.innerText);
	}).observe(e, {childList: true, subtree: true}))`)
	s.snapshot("/show", "second")
	b.until("body", "said.length > 0")
	b.photograph("being-checked")
	want(bad...)
	b.until("body", `said[0] == "5 shots are still being checked.None so far." && said.every(words => words.includes("still being checked"))`)

	b.write("#filter", "written again")
	want("/show/bad/mixed")
	b.write("#filter", "good/ unready")
	b.await("#rows", "No shot has that verdict")
	b.write("#filter", "not redy")
	b.await("#rows", "it is no verdict")
}

func TestThePageDoesNotMislead(t *testing.T) {
	t.Parallel()
	s := start(t)
	b := startBrowser(t)
	const dir = "/sh010"
	s.render(dir, 8, 8)
	s.declare(dir, "1-8")
	first := s.snapshot(dir, "first")
	s.snapshot(dir, "second")
	b.openShot(s, dir)
	b.await("#frames", "Note: a render that has not begun leaves no trace.")

	// Its writer is another client, which has confirmed nothing.
	file, err := s.fs.Open(t.Context(), dir+"/beauty.0002.png", os.O_WRONLY, 0)
	check(t, err)
	_, err = file.WriteAt(t.Context(), []byte("new"), 0)
	check(t, err)
	b.click("#rollback")
	b.await("dialog .preview", "Being written now, and to be taken back too: beauty.0002.png")
	b.photograph("being-written")
	b.click("dialog .cancel")
	check(t, file.Close(t.Context()))

	for n := 1; n <= 3; n++ {
		s.save(fmt.Sprintf("%s/task.%d.log", dir, n), "done")
		s.save(fmt.Sprintf("%s/fog.%d.exr", dir, n), "fog")
	}
	b.await("#diff", "task.1-3.log\n3 files")
	b.await("#diff", "fog.1-3.exr\n3 frames")
	b.await("#since", "has changed since")
	b.await(rowOf(dir), "Changed")
	b.photograph("changed")

	b.on("body", fmt.Sprint("location.hash += '&against=", first, "'"))
	b.await("#diff", "Nothing has changed")
	check(t, s.fs.Rmdir(t.Context(), dir+"/.snap/first"))
	b.await("#against-gone", "has been deleted")
	b.until("#diff", `e.innerText == ""`)
	b.photograph("against-gone")
	b.on("#against", "(e.value = 0, e.onchange())")
	b.await("#diff", "task.1-3.log")
	b.until("#against-gone", "e.hidden")
}
