//go:build heavy

package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

// Large attributes make a few hundred closes more than the command that ends a session can note.
func TestFilesThatWereClosedJustBeforeTheirSessionEndedAreFinishedHoweverMany(t *testing.T) {
	run(t, func(w *world) {
		var files []*client.File
		for i := range 400 {
			f := w.halfSaved(w.a, fmt.Sprint(i))
			for _, name := range []string{"user.a", "user.b"} {
				w.ok(w.a.SetXattr(w.ctx, f.Node(), name, make([]byte, 60<<10), 0))
			}
			files = append(files, f)
		}
		w.halfSaved(w.a, "open")
		time.Sleep(time.Minute) // The leases give way to marks.
		for _, f := range files {
			w.ok(f.Close(w.ctx))
		}
		w.ok(w.a.Close(w.ctx))
		w.a = w.Connect("c")
		time.Sleep(time.Minute)
		unfinished := 0
		for i := range files {
			if w.stat(w.b, fmt.Sprint(i)).Writing {
				unfinished++
			}
		}
		w.equal("closed files that are unfinished", unfinished, 0)
		w.equal("the open file", w.stat(w.b, "open").Writing, true)
	})
}
