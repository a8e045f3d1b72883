package mount

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// An append does not wait to drop a page whose read it has put off (overshoot.go).
func TestMappedWritesCountInAPageThatIsReadAtASecondTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := sim.Start(t, sim.Options{}).Connect("a").FS().Open(t.Context(), "log", os.O_CREATE|os.O_RDWR, 0o644)
		if err != nil {
			t.Fatal(err)
		}
		r := request{ctx: t.Context(), node: &node{pages: &pages{}}}
		r.node.mapped.Open(new(atomic.Int64))
		r.node.pages.fill(spans.Of(0, spans.PageSize))
		r.node.overwrite(spans.Of(0, 1))
		if _, safe, err := r.tryPages(file, make([]byte, spans.PageSize), 0, &shortRead{}); err != nil || !safe {
			t.Fatal(safe, err)
		}
		r.node.mapped.Filled(0, make([]byte, spans.PageSize), file.Basis())
		saved := make([]byte, 1)
		err = errors.Join(file.Truncate(r.ctx, 1), r.node.mapped.WriteBack(r.ctx, file, 0, []byte("x"), nil))
		if _, readErr := file.ReadAt(r.ctx, saved, 0); string(saved) != "x" {
			t.Errorf("the file has %q: %v, %v", saved, err, readErr)
		}
	})
}
