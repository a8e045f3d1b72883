package sums

import (
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var prefix = kv.Key("z")

// model is a shard whose tree and inodes are in memory.
type model struct {
	parents map[realm.Ino]realm.Ino
	inodes  map[realm.Ino]*pb.Inode
	read    int // Inodes.
	state   *kv.State
	table   *Table
}

func newModel(t testing.TB) *model {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return &model{parents: map[realm.Ino]realm.Ino{}, inodes: map[realm.Ino]*pb.Inode{}, state: kv.NewState(db), table: Load(db, prefix)}
}

func (m *model) Parent(dir realm.Ino, _ realm.Position) realm.Ino { return m.parents[dir] }

func (m *model) InodesFrom(first, end realm.Ino) iter.Seq[*pb.Inode] {
	return func(yield func(*pb.Inode) bool) {
		for _, ino := range slices.Sorted(maps.Keys(m.inodes)) {
			if ino >= first && ino < end {
				if m.read++; !yield(m.inodes[ino]) {
					return
				}
			}
		}
	}
}

func (m *model) apply(command func(*Writer)) {
	w := m.table.Write(m.state, m)
	command(w)
	w.Finish(func(realm.Ino, Sum) {})
}

func (m *model) settle() {
	for !m.table.Exact() {
		m.apply(func(w *Writer) { w.Count(5) })
	}
}

func (m *model) put(w *Writer, ino realm.Ino, size uint64, parents ...uint64) {
	now := &pb.Inode{Ino: uint64(ino), Mode: syscall.S_IFREG, Size: size, Allocated: size % 1000, Parents: parents}
	w.Changed(m.inodes[ino], now)
	m.inodes[ino] = now
}

func (m *model) move(w *Writer, dir, to realm.Ino) {
	if !m.under(to, dir) {
		w.Moving(dir, to)
		m.parents[dir] = to
	}
}

func (m *model) under(dir, top realm.Ino) bool {
	return dir == top || dir != 0 && m.under(m.parents[dir], top)
}

func (m *model) walk(top realm.Ino) (sum Sum) {
	for _, inode := range m.inodes {
		if slices.ContainsFunc(inode.Parents, func(dir uint64) bool { return m.under(realm.Ino(dir), top) }) {
			sum = sum.Plus(Of(inode))
		}
	}
	return sum
}

const modelDirs = 12

func (m *model) changeAtRandom(w *Writer, random *rand.Rand) {
	ino, size := realm.Ino(1+random.IntN(20)), random.Uint64()>>1
	switch random.IntN(4) {
	case 0:
		m.move(w, realm.Ino(1+random.IntN(modelDirs)), realm.Ino(random.IntN(modelDirs+1)))
	case 1:
		m.put(w, ino, size, m.inodes[ino].GetParents()...)
	case 2:
		parents := make([]uint64, random.IntN(2+int(ino)/6))
		for i := range parents {
			parents[i] = 1 + random.Uint64N(modelDirs)
		}
		m.put(w, ino, size, parents...)
	default:
		w.Count(1 + random.IntN(20))
	}
}

func TestSumsEqualAWalkAfterRandomMovesLinksAndRestarts(t *testing.T) {
	for seed := range uint64(5) {
		m, random, exact := newModel(t), rand.New(rand.NewPCG(seed, 0)), 0
		for ino := range realm.Ino(20) { // Those of an earlier release.
			m.apply(func(w *Writer) { m.put(w, ino+1, 7, 1+random.Uint64N(2), 2) })
		}
		for step := range 1000 {
			m.apply(func(w *Writer) {
				for range 1 + random.IntN(3) {
					m.changeAtRandom(w, random)
				}
			})
			if random.IntN(10) == 0 {
				m.table = Load(m.state, prefix)
			}
			if problems := Audit(m.state, prefix, m); len(problems) > 0 {
				t.Fatalf("seed %d, step %d: %v", seed, step, problems)
			}
			for dir := realm.Ino(1); dir <= modelDirs && m.table.Exact(); dir++ {
				got := m.table.Below(m.state, dir)
				if got.links, exact = 0, exact+1; got != m.walk(dir) {
					t.Fatalf("seed %d, step %d: directory %d has %+v, and a walk finds %+v", seed, step, dir, got, m.walk(dir))
				}
			}
		}
		for ino := range m.inodes {
			m.apply(func(w *Writer) { m.put(w, ino, 0) })
		}
		if kv.Any(m.state, m.table.dirKeys) || kv.Any(m.state, m.table.groupKeys) || exact < 1000 {
			t.Fatalf("seed %d: keys are left without any file, or only %d sums were compared", seed, exact)
		}
	}
}

func TestRestartsAndMovesReadNoInodes(t *testing.T) {
	m := newModel(t)
	m.settle()
	m.apply(func(w *Writer) {
		m.put(w, 1, 10, 2)
		m.put(w, 2, 100, 3, 4)
	})
	m.table = Load(m.state, prefix)
	m.apply(func(w *Writer) {
		m.move(w, 2, 1)
		m.move(w, 5, 1)
	})
	if !m.table.Exact() {
		t.Error("moves without hard links have left work")
	}
	m.apply(func(w *Writer) {
		m.move(w, 3, 1)
		m.move(w, 4, 1)
	})
	if m.settle(); m.read != 0 || m.table.Below(m.state, 1).Bytes != 110 {
		t.Errorf("%d inodes were read, and the sum is %+v", m.read, m.table.Below(m.state, 1))
	}
}

func TestTheAuditFindsWrongSums(t *testing.T) {
	for want, damage := range map[string]func(*model){
		"directory 2 ": func(m *model) { m.table.put(m.state, 2, Sum{}) },
		"directory 9 ": func(m *model) { m.table.put(m.state, 9, Sum{Files: 1}) },
		"directory 3 ": func(m *model) { m.parents[2] = 3 },
		"hard links":   func(m *model) { kv.DeleteUnder(m.state, m.table.groupKeys) },
	} {
		m := newModel(t)
		m.settle()
		m.apply(func(w *Writer) { m.put(w, 1, 10, 2, 3) })
		damage(m)
		if got := strings.Join(Audit(m.state, prefix, m), "\n"); !strings.Contains(got, want) {
			t.Errorf("the audit says %q, and nothing of %s", got, want)
		}
	}
}

// A save has two such commands: one makes the file, and one gives it its size.
func BenchmarkACommandEightDirectoriesDeep(b *testing.B) {
	m := newModel(b)
	m.settle()
	for dir := realm.Ino(2); dir <= 8; dir++ {
		m.parents[dir] = dir - 1
	}
	for size := uint64(1); b.Loop(); size++ {
		m.apply(func(w *Writer) { m.put(w, 1, size, 8) })
	}
}
