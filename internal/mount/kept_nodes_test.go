package mount

import (
	"os"
	"testing"
)

func TestTheWatchOfKeptNodesFollowsADescriptorAndComesToRest(t *testing.T) {
	const opener, inode = 1 << 30, 7
	heir := uint32(os.Getppid()) // A census finds only processes that exist.
	w, holder, visits := keptWatch{held: map[uint32][]uint64{}}, uint32(opener), 0
	look := func(openers ...uint32) (isHeld bool) {
		w.review, w.census, visits = pace{}, pace{}, 0
		w.look(openers, func(process uint32) []uint64 {
			if visits++; process == holder {
				return []uint64{inode}
			}
			return nil
		})
		return w.inodes()[inode]
	}
	settle := func() {
		for range 3 {
			look()
		}
	}
	if !look(opener) {
		t.Fatal("the opener's descriptor has not been found")
	}
	if settle(); !look() || visits != 1 {
		t.Errorf("one holder takes %d visits", visits)
	}
	if holder = heir; !look() {
		t.Error("a descriptor that was passed on has not been found")
	}
	if holder = 0; look() {
		t.Error("a closed descriptor still counts")
	}
	if settle(); look() || visits != 0 {
		t.Errorf("nothing is held, and a look takes %d visits", visits)
	}
}
