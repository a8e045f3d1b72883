package mount

import (
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
)

// turnedBack is a thread whose open of a file was turned back, because the file's
// cached name "old" is stale.
type turnedBack struct {
	*table
	root, file *node
	attr       client.Attr
}

func newTurnedBack() turnedBack {
	b := turnedBack{table: newTable(true, true)}
	b.root = b.node(fuse.FUSE_ROOT_ID)
	b.attr = client.Attr{Node: client.Node{Ino: 2049}, Mode: syscall.S_IFREG, Expires: time.Now().Add(time.Minute)}
	b.file = b.enter(walker{thread: 1}, b.root, "old", b.attr, &fuse.EntryOut{})
	b.turnBack(2, "open", itsPath, b.condemn(b.suspects(walker{thread: 2}, b.file)))
	return b
}

func (b turnedBack) walker(call string, about place, arriving bool) walker {
	w := walker{thread: 2, arriving: arriving}
	w.retry = b.resume(w.thread, about, func() (string, extent) { return call, itsPath })
	return w
}

func (b turnedBack) find(name string) {
	b.enter(b.walker("open", place{b.root, name}, false), b.root, name, b.attr, &fuse.EntryOut{})
}

func TestOnlyTheRetryIsExcused(t *testing.T) {
	for _, c := range []struct {
		name    string
		then    func(turnedBack)
		call    string
		checked bool
	}{
		{"a retry by another name", func(b turnedBack) { b.find("new") }, "open", false},
		{"a retry through a descriptor", func(turnedBack) {}, "open", false},
		{"a retry while this mount renames the name", func(b turnedBack) { b.find("old"); b.change(place{b.root, "old"}) }, "open", false},
		{"the next open", func(b turnedBack) { b.find("new"); b.endRetry(2) }, "open", true},
		{"the next open, which passed the name just before it went", func(b turnedBack) {
			b.find("new")
			b.endRetry(2)
			b.evicted(b.dentry(b.root, "old"))
		}, "open", true},
		{"another call, after a retry that ended in silence", func(b turnedBack) { b.find("new") }, "truncate", true},
		{"the same call again, after a retry that found nothing", func(b turnedBack) {
			b.missing(b.walker("open", place{b.root, "other"}, false), b.root, "other")
		}, "open", true},
	} {
		b := newTurnedBack()
		c.then(b)
		w := b.walker(c.call, place{}, true)
		if checked := len(b.suspects(w, b.file)) > 0; checked != c.checked {
			t.Errorf("%s: checked is %v", c.name, checked)
		}
	}
}

func TestANameThatIsBeingChangedTurnsAnOpenBackOnce(t *testing.T) {
	b := newTurnedBack()
	b.endRetry(2)
	b.change(place{b.root, "old"})
	stale := b.condemn(b.suspects(b.walker("open", place{}, true), b.file))
	if len(stale) != 1 {
		t.Fatalf("%d names are in doubt", len(stale))
	}
	if b.turnBack(2, "open", itsPath, stale); len(b.suspects(b.walker("open", place{}, true), b.file)) != 0 {
		t.Error("the retry would be turned back too")
	}
}

func TestANameThatThisMountHasReplacedIsStillChecked(t *testing.T) {
	b := newTurnedBack()
	b.change(place{b.root, "tmp"}, place{b.root, "old"}).finish(true, 1)
	if len(b.suspects(walker{thread: 3}, b.file)) != 1 {
		t.Error("a link that passed the name just before would not be checked")
	}
}
