package shard

import (
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
)

func TestOnlyTheLatestRemovalsAreRemembered(t *testing.T) {
	const last = 3*maxLastParents + 1
	var parents lastParents
	for dir := range realm.Ino(last + 1) {
		parents.add(dir, dir+1)
	}
	for dir := realm.Ino(last - maxLastParents); dir <= last; dir++ {
		if got := parents.of(dir); got != dir+1 {
			t.Fatalf("directory %d had the parent %d, and not %d", dir, dir+1, got)
		}
	}
	if got := parents.of(last - 2*maxLastParents); got != 0 {
		t.Errorf("an old removal is still remembered, with the parent %d", got)
	}
}
