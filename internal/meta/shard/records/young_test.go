package records

import (
	"fmt"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

type countedGets struct {
	pebble.Reader
	gets int
}

func (c *countedGets) Get(key []byte) ([]byte, io.Closer, error) {
	c.gets++
	return c.Reader.Get(key)
}

func TestAnAbsentNameInAYoungDirectoryTakesNoSearch(t *testing.T) {
	records, state := newRecords(t)
	w, dir := records.Write(state, 1), realm.DirIno(records.shard, 1)
	w.PlaceNew(&pb.Decision_Move{Dir: uint64(dir), Parent: uint64(realm.Root), Name: []byte("shot")})
	w.SetEntry(dir, &pb.Entry{Name: []byte("frame"), Ino: 2, Type: syscall.S_IFREG})
	counted := &countedGets{Reader: state}
	r := records.Read(counted)
	for i := range 100 {
		if r.Entry(dir, fmt.Append(nil, i), realm.Live) != nil {
			t.Fatalf("name %d is there", i)
		}
	}
	if counted.gets > 1 || r.Entry(dir, []byte("frame"), realm.Live) == nil { // Two hashes may be equal.
		t.Errorf("100 absent names have taken %d searches, or the present one is missing", counted.gets)
	}
}

// A few directories are far busier than the rest, and all go through several generations.
func TestYoungDirectoriesDenyNoNameThatTheyHaveHad(t *testing.T) {
	var y young
	random, counts := rand.New(rand.NewPCG(1, 2)), []int{}
	zipf := rand.NewZipf(random, 1.1, 1, 4000)
	check := func(dir, name int) {
		if y.lacks(realm.Ino(dir), fmt.Append(nil, name)) {
			t.Fatalf("directory %d lacks name %d of its %d", dir, name, counts[dir])
		}
	}
	for step := range 8 * youngNames {
		if step%100 == 0 {
			y.keep(realm.Ino(len(counts)), nameSet{})
			counts = append(counts, 0)
		}
		dir := int(zipf.Uint64()) % len(counts)
		if step%2 == 0 {
			dir = len(counts) - 1 - dir
		}
		y.add(realm.Ino(dir), fmt.Append(nil, counts[dir]))
		counts[dir]++
		check(dir, random.IntN(counts[dir]))
	}
	kept := 0
	for dir, count := range counts {
		for name := range count {
			check(dir, name)
		}
		kept += len(y.newer[realm.Ino(dir)]) + len(y.older[realm.Ino(dir)])
	}
	if kept == 0 || kept > 3*youngNames {
		t.Errorf("%d names are kept", kept)
	}
}
