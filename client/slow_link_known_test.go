package client_test

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestTheFirstReadGoesAtTheSpeedOfASlowLink(t *testing.T) {
	known.Bug(t, "first-objects-travel-three-times", func(t *testing.T) {
		run(t, func(w *world) {
			data := noise(1, mib)
			w.save(w.b, "frame", data)
			w.atLinkSpeed(mib/32, len(data), func() { w.holds(w.a, "frame", data) })
		})
	})
}
