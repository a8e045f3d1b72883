package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/local"
)

// These tests are about statements that were true when the page made them, or that it could not know.

func TestThePageSaysNothingFalse(t *testing.T) {
	t.Parallel()
	s := start(t)
	b := startBrowser(t)
	b.call("Page.navigate", args{"url": s.url + "/#token=" + token})
	check(t, s.fs.MkdirAll(t.Context(), shot, 0o755))
	s.save(shot+"/beauty.1001.exr", "good")
	check(t, s.fs.Mkdir(t.Context(), shot+"/.snap/approved", 0o755))
	testChangesStayCurrent(t, b, s)
	testRollbackAsksAgain(b, s)
	testRollbackCannotBeCancelled(t, b, s)
	testRepeatedRollbackKeepsItsUndo(t, b, s)
	testLongPreviewSaysWhatWillHappen(t, b, s)
	testDeadStoreIsNotUp(t, b, s)
	testNewLeaderKnowsOfNoEarlierSaves(t, b, s)
}

func testChangesStayCurrent(t *testing.T, b *browser, s *studio) {
	b.await("#diff", "Nothing has changed")
	check(t, s.fs.Unlink(t.Context(), shot+"/beauty.1001.exr"))
	b.await("#diff", "removed\nbeauty.1001.exr")
}

func testRollbackAsksAgain(b *browser, s *studio) {
	b.click("#rollback")
	b.press("Escape")
	b.until("#dialog", "!e.open")
	b.click("#rollback")
	b.await("dialog .preview", "restore\nbeauty.1001.exr")
	for n := 1001; n <= 1024; n++ {
		s.save(fmt.Sprintf("%s/fog.%d.exr", shot, n), "new")
	}
	b.await("dialog .preview", "remove\nfog.1001-1024.exr")
	b.click("[type=submit]")
	b.await("dialog form > .error", "has changed since")
	b.await("dialog .preview", "remove\nfog.1001-1024.exr")
	b.on("[type=submit]", "e.dispatchEvent(new MouseEvent('click', {detail: 2, cancelable: true}))") // The rest of a double click.
	b.await("dialog form > .error", "has changed since")
	s.wantFile(shot+"/fog.1024.exr", "new")

	b.click("[name=regardless]")
	s.save(shot+"/fog.1025.exr", "new")
	b.click("[type=submit]")
	b.await("#outcome", "was rolled back to approved. What")
	s.wantFile(shot+"/beauty.1001.exr", "good")
}

func testLongPreviewSaysWhatWillHappen(t *testing.T, b *browser, s *studio) {
	for n := range 520 {
		check(t, s.fs.Mkdir(t.Context(), fmt.Sprintf("%s/%c%c", shot, 'a'+n/26, 'a'+n%26), 0o755))
	}
	b.click("#rollback")
	b.await("dialog .preview", " to remove")
	b.press("Escape")
	b.until("#dialog", "!e.open")
}

// interfere has the page's next rollback go through a function, which gets one that sends it.
func interfere(b *browser, through string) {
	b.on("body", `{ const real = fetch; window.fetch = (url, options) => {
		if (!url.includes("rollback")) return real(url, options);
		window.fetch = real;
		return (`+through+`)(() => real(url, options));
	} }`)
}

func testRollbackCannotBeCancelled(t *testing.T, b *browser, s *studio) {
	s.save(shot+"/beauty.1001.exr", "bad")
	b.click("#rollback")
	b.await("dialog .preview", "revert")
	interfere(b, "send => new Promise(resolve => window.proceed = resolve).then(send)")
	b.click("[type=submit]")
	b.await("dialog form > .error", "cannot be cancelled")
	b.on("dialog .cancel", "e.click()")
	b.press("Escape")
	b.press("Escape")
	b.await("dialog form > .error", "cannot be cancelled")
	b.on("body", "proceed()")
	b.await("#outcome", "was rolled back to approved. What")
	if b.on("#dialog", "e.open") != false {
		t.Error("the dialog stays open")
	}
}

func testRepeatedRollbackKeepsItsUndo(t *testing.T, b *browser, s *studio) {
	for _, reload := range []bool{false, true} {
		s.save(shot+"/beauty.1001.exr", "second take")
		before, err := s.fs.ReadDir(t.Context(), shot+"/.snap")
		check(t, err)
		b.click("#rollback")
		b.await("dialog .preview", "revert")
		interfere(b, "send => send().then(() => Promise.reject(new TypeError('lost')))")
		b.click("[type=submit]")
		b.await("dialog form > .error", "It is not known whether")
		b.await("dialog .cancel", "Close")
		s.wantFile(shot+"/beauty.1001.exr", "good")
		s.save(shot+"/notes.txt", "later")
		if reload {
			b.reload()
			b.await("#outcome", "not known yet")
			b.click("#undo")
		}
		b.click("[type=submit]")
		b.await("#outcome", "had already been rolled back")
		s.wantFile(shot+"/notes.txt", "later")
		if after, err := s.fs.ReadDir(t.Context(), shot+"/.snap"); len(after) != len(before)+1 {
			t.Fatalf("%d snapshots became %d, %v", len(before), len(after), err)
		}

		b.click("#undo")
		b.await("dialog h2", client.UndoPrefix)
		b.await("dialog .preview", "remove\nnotes.txt")
		b.click("[type=submit]")
		b.await("#outcome", "What it held before")
		s.wantFile(shot+"/beauty.1001.exr", "second take")
	}
}

func testDeadStoreIsNotUp(t *testing.T, b *browser, s *studio) {
	b.click("#tab-cluster")
	b.click("#stores [title='store.1']")
	b.await("#store", "is up")
	b.click("h1") // The mouse leaves the store.
	check(t, s.cluster.Kill(s.cluster.Nodes(local.Store)[1]))
	b.await("#store", "is not answering")
}

func testNewLeaderKnowsOfNoEarlierSaves(t *testing.T, b *browser, s *studio) {
	awaitSaves(t, b, s.fs)
	for _, step := range []func(local.Node) error{s.cluster.Kill, s.cluster.Start} {
		for _, meta := range s.cluster.Nodes(local.Meta) {
			check(t, step(meta))
		}
	}
	b.await("#saves-brief", "since a new leader")
	if says := b.on("#saves-brief", "e.innerText").(string); strings.Contains(says, "3 minutes") {
		t.Errorf("the page says %q", says)
	}
}
