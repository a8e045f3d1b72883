package engine

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestTheRingAnswersWithTheRightBytesOrNotAtAll(t *testing.T) {
	var r recent
	defer r.release()
	random, source := rand.New(rand.NewPCG(1, 2)), rand.NewChaCha8([32]byte{})
	written := map[place][]byte{}
	for i := range 60 {
		size := roundUp(1 + random.IntN(largeBatch))
		buffer, err := r.take(size)
		must(t, err)
		source.Read(buffer)
		latest := placeAt(segmentID(1+i/4), int64(i%4*maxBatch))
		written[latest] = bytes.Clone(buffer)
		if i%3 != 0 {
			r.keep(latest, size)
		}
		for at, want := range written {
			skip := random.IntN(len(want))
			got := make([]byte, len(want)-skip)
			found := r.read(got, at+place(skip))
			if found && !bytes.Equal(got, want[skip:]) || at == latest && found != (i%3 != 0) {
				t.Fatalf("after batch %d, the one at %x: found is %v, with the wrong bytes or wrongly", i, at, found)
			}
			if r.read(append(got, 0), at+place(skip)) {
				t.Fatalf("a read went past the end of the batch at %x", at)
			}
			if !found {
				delete(written, at)
			}
		}
	}
}

func TestANewFrameIsReadFromMemoryAndCheckedOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, vfs.Default, t.TempDir(), 0)
		id := r.write(ID{}, 0, largeWrite, Range{0, largeWrite})
		must(t, r.config.FS.Remove(r.segmentPath(r.log.id)))
		piece, err := r.Read(id, Range{0, largeWrite})
		if must(t, err); !bytes.Equal(piece.Data, r.model[id]) {
			t.Fatal("the wrong bytes")
		}
		if _, err := r.Verify(id, &Pass{}); err == nil {
			t.Fatal("a check did not look at the disk")
		}
		if r.idle(2 * keepRecentFor); r.log.recent.mapping != nil {
			t.Fatal("an idle store keeps its ring")
		}
	})
}
