package sums

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/realm"
)

func TestAMoveDoesNotWaitForTheHardLinksOfOtherTrees(t *testing.T) {
	known.Bug(t, "du-waits-for-all-hard-links", func(t *testing.T) {
		m := newModel(t)
		m.settle()
		m.apply(func(w *Writer) {
			for i := range uint64(1000) {
				m.put(w, realm.Ino(1+i), 10, 10+2*i, 11+2*i)
			}
		})
		m.apply(func(w *Writer) { m.move(w, 10, 1) })
		if m.apply(func(w *Writer) { w.Count(100) }); !m.table.Exact() {
			t.Error("100 steps are too few after the move of a directory with one link")
		}
	})
}
