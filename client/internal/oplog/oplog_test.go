package oplog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

// The bytes lie around the boundary of two objects, above a hole.
func TestViewsOfDeltasMatchAPlainBuffer(t *testing.T) {
	const half, start = 32, realm.ObjectSize - 32
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		committed := bytes.Repeat([]byte{0xff}, random.IntN(2*half))
		want := append(slices.Clone(committed), make([]byte, 2*half-len(committed))...)
		deltas := []*Delta{NewDelta(start + uint64(len(committed)))}
		for step := range 20 {
			switch d, at := deltas[len(deltas)-1], random.IntN(2*half); random.IntN(7) {
			case 0:
				deltas = append(deltas, NewDelta(d.Size))
			case 1:
				d.Truncate(start + uint64(at))
				clear(want[at:])
			case 2:
				objects := at/half + 1
				d.Punch(Hole{start + uint64(at), uint64(objects) * realm.ObjectSize})
				clear(want[at : objects*half])
			default:
				data := bytes.Repeat([]byte{byte(step + 1)}, 1+random.IntN(min(12, 2*half-at)))
				d.Write(start+uint64(at), d.Copy(data, unprepared))
				copy(want[at:], data)
			}
			var got []byte
			for _, v := range []View{{Index: 0, From: start, To: realm.ObjectSize}, {Index: 1, To: half}} {
				v.Keep = Share(deltas[0].Before, v.Index)
				for _, d := range deltas {
					v.Apply(d)
				}
				part := make([]byte, half)
				if v.NeedsBase() {
					copy(part, bytes.Repeat([]byte{0xff}, v.Keep-v.From))
				}
				v.Dirty.CopyTo(part, v.From)
				got = append(got, part...)
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("seed %d, step %d:\n got %x\nwant %x", seed, step, got, want)
			}
		}
	}
}

func unprepared(int) []byte { return nil }

func TestAStreamOfSmallWritesMakesFewExtents(t *testing.T) {
	d := NewDelta(0)
	for d.Size < realm.ObjectSize {
		d.Write(d.Size, d.Copy(make([]byte, 64), unprepared))
	}
	if patch := d.Patches[0]; !patch.Ripe() || len(patch.All) > 20 {
		t.Errorf("ripe: %v, with %d extents", patch.Ripe(), len(patch.All))
	}
}

func TestSplit(t *testing.T) {
	for name, test := range map[string]struct {
		spans []Span
		want  []int
	}{
		"nothing":                    {nil, nil},
		"one shard, interleaved":     {[]Span{{1, 1, 3}, {1, 2, 4}}, []int{2}},
		"two shards in turn":         {[]Span{{1, 1, 3}, {1, 2, 2}, {2, 4, 5}}, []int{2, 1}},
		"two shards, interleaved":    {[]Span{{1, 1, 3}, {2, 2, 2}}, []int{2}},
		"an early file written last": {[]Span{{1, 1, 4}, {1, 2, 2}, {2, 3, 3}}, []int{3}},
		"too many turns":             {[]Span{{1, 1, 1}, {2, 2, 2}, {1, 3, 3}, {2, 4, 4}}, []int{4}},
	} {
		if got := Split(test.spans); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

type item struct {
	name byte
	is   Traits
}

func (i item) Traits() Traits { return i.is }

func TestPick(t *testing.T) {
	op := func(shard realm.Shard) Traits { return Traits{Shard: shard, Ready: true} }
	data := func(shard realm.Shard) Traits { return Traits{Shard: shard, Ready: true, Ordered: true} }
	offered := func(t Traits) Traits { t.Offered = true; return t }
	crossing := Traits{Shard: 3, Ready: true, Crosses: true}
	crossingData := Traits{Shard: 3, Ready: true, Crosses: true, Ordered: true}
	unstaged, mark := Traits{Shard: 1, Ordered: true}, Traits{Ready: true}
	large := Traits{Shard: 1, Ready: true, Ordered: true, Bytes: wire.MaxCommitBytes + 1}
	for name, test := range map[string]struct {
		log  []Traits
		want string
	}{
		"blocked operations are overtaken": {[]Traits{mark, op(1), op(2), data(1), mark, op(1)}, "bdf"},
		"writes are not":                   {[]Traits{data(1), data(2), data(1), op(1)}, "a"},
		"nor are writes still on the way":  {[]Traits{op(1), unstaged, op(1)}, "a"},
		"nothing is ready":                 {[]Traits{unstaged, op(2)}, ""},
		"an idle shard need not wait":      {[]Traits{offered(op(1)), op(1), op(2), data(2)}, "cd"},
		"except for writes in flight":      {[]Traits{offered(data(1)), op(2)}, ""},
		"or writes for a busy shard":       {[]Traits{offered(op(1)), data(1), op(2)}, ""},
		"a crossing step goes alone":       {[]Traits{crossing, op(3)}, "a"},
		"beside other commits":             {[]Traits{offered(op(3)), crossing, op(2)}, "b"},
		"and others start beside it":       {[]Traits{offered(crossing), op(3), data(3)}, "bc"},
		"also those that cross":            {[]Traits{offered(crossing), crossing, crossing}, "b"},
		"while there is a lane":            {append(slices.Repeat([]Traits{offered(crossing)}, wire.Lanes-1), crossing, op(3)), "f"},
		"it waits for earlier writes":      {[]Traits{offered(data(1)), crossing}, ""},
		"crossing writes overtake it":      {[]Traits{offered(crossing), crossingData, op(2)}, "b"},
		"but wait for local commits":       {[]Traits{offered(op(1)), crossingData, op(2)}, ""},
		"and are not overtaken":            {[]Traits{offered(crossingData), crossing, op(2)}, ""},
		"not even in a batch":              {[]Traits{op(2), crossingData, op(2)}, "a"},
		"a large step goes alone":          {[]Traits{large, data(1)}, "a"},
	} {
		var log []item
		for i, traits := range test.log {
			log = append(log, item{'a' + byte(i), traits})
		}
		var got []byte
		for _, picked := range Pick(log) {
			got = append(got, picked.name)
		}
		if string(got) != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
	if got := len(Pick(slices.Repeat([]item{{is: op(1)}}, 2*wire.MaxSteps))); got != wire.MaxSteps {
		t.Errorf("a commit has %d steps", got)
	}
}
