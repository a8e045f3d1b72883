package records

import (
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
)

func TestAFullCacheOfTheTreeGivesUpOneDirectoryAtATime(t *testing.T) {
	r := &Records{links: map[realm.Ino]link{}}
	for dir := range realm.Ino(100) {
		r.rememberLink(dir, link{}, 10)
		if _, kept := r.links[dir]; !kept || len(r.links) != min(int(dir)+1, 10) {
			t.Fatalf("after directory %d the cache holds %v", dir, r.links)
		}
	}
}
