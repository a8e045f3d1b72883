package mount

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/realmfs/realmfs/internal/lab/sim"
)

// An append does not wait to drop a page whose read it has put off (overshoot.go).
func TestStoresCountInAPageThatIsReadAtASecondTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, err := sim.Start(t, sim.Options{}).Connect("a").FS().Open(t.Context(), "log", os.O_CREATE|os.O_RDWR, 0o644)
		if err != nil {
			t.Fatal(err)
		}
		p, page := &pages{mappable: 1}, span{0, pageSize}
		r := request{ctx: t.Context(), node: &node{pages: p}}
		p.fill(page)
		p.overwrite(span{0, 1})
		if _, safe, err := r.tryPages(file, make([]byte, pageSize), 0, &shortRead{}); err != nil || !safe {
			t.Fatal(safe, err)
		}
		if len(p.overwritten) > 0 {
			t.Errorf("stores to %v would not be saved", p.overwritten)
		}
	})
}
