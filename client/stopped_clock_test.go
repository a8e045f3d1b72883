package client_test

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
)

// afterHiddenPause has a shot replaced behind a's back. Its term outlasts the shard's by far, and it hears of no recall.
func afterHiddenPause(t *testing.T, test func(*world)) {
	runWith(t, sim.Options{Configure: func(config *client.Config) {
		if config.Name == "a" {
			config.ClockRate = 0.01
		}
	}}, func(w *world) {
		w.hideRecalls()
		w.assets("show/shot", 1)()
		w.ok(w.b.FS().Rename(w.ctx, "show/shot", "show/approved", 0))
		w.mkdir(w.b, "show/shot")
		w.save(w.b, "show/shot/0", []byte("draft"))
		test(w)
	})
}

func TestAClientWhoseClocksHaveStoppedChangesNothingThroughAnOldName(t *testing.T) {
	changes := map[string]func(*world) error{
		"save":     func(w *world) error { return w.a.FS().WriteFile(w.ctx, "show/shot/0", []byte("new")) },
		"create":   func(w *world) error { return w.a.FS().Symlink(w.ctx, "0", "show/shot/link") },
		"truncate": func(w *world) error { return w.a.FS().Truncate(w.ctx, "show/shot/0", 0) },
		"unlink":   func(w *world) error { return w.a.FS().Unlink(w.ctx, "show/shot/0") },
		"rename":   func(w *world) error { return w.a.FS().Rename(w.ctx, "show/shot/0", "show/shot/link", 0) },
		"link":     func(w *world) error { return w.a.FS().Link(w.ctx, "show/shot/0", "show/shot/link") },
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			afterHiddenPause(t, func(w *world) {
				w.ok(change(w))
				w.holds(w.b, "show/approved/0", []byte("old"))
				w.fails(second(w.b.FS().Stat(w.ctx, "show/approved/link")), syscall.ENOENT)
			})
		})
	}
}

// Like rm -r, it finds the directory by a read, and then changes it by that hold.
func TestAClientWhoseClocksHaveStoppedChangesNothingThatItFoundByAnOldName(t *testing.T) {
	afterHiddenPause(t, func(w *world) {
		dir, err := w.a.FS().Resolve(w.ctx, "show/shot")
		w.ok(err)
		w.ok(w.a.Remove(w.ctx, client.Place{Dir: dir, Name: "0"}, false))
		w.holds(w.b, "show/approved/0", []byte("old"))
	})
}
