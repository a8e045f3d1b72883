package kv

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func openState(t *testing.T) (*pebble.DB, *State) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatNewest, DisableWAL: true})
	must(err)
	t.Cleanup(func() { must(db.Close()) })
	return db, NewState(db)
}

type model map[string]string

func randomKey(random *rand.Rand) Key { return Key(fmt.Sprint(random.IntN(150))) }

// compare reads a state in every way, and expects the model.
func (m model) compare(t *testing.T, random *rand.Rand, state pebble.Reader) {
	t.Helper()
	from, to := randomKey(random), randomKey(random)
	got := "absent"
	Read(state, from, func(value []byte) { got = string(value) })
	if want, present := m[string(from)]; present && got != want || !present && got != "absent" {
		t.Fatalf("%s is %q, want %q (%v)", from, got, want, present)
	}
	if string(to) <= string(from) {
		to = nil
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(k string) bool { return k < string(from) || to != nil && k >= string(to) })
	cursor := Open(state, from, to)
	defer cursor.Close()
	for at, found, move := 0, false, 0; move < 30; move++ {
		switch choice := random.IntN(12); {
		case found && choice < 5:
			at, found = at+1, cursor.Next()
		case found && choice < 9:
			at, found = at-1, cursor.Prev()
		case choice%3 == 0:
			at, found = 0, cursor.First()
		case choice%3 == 1:
			at, found = len(keys)-1, cursor.Last()
		default:
			key := randomKey(random)
			at, _ = slices.BinarySearch(keys, string(key))
			found = cursor.SeekGE(key)
		}
		if found != (at >= 0 && at < len(keys)) || found && (string(cursor.Key()) != keys[at] || string(cursor.Value()) != m[keys[at]]) {
			t.Fatalf("in [%s, %s) the cursor (%v) is not at %d of %v", from, to, found, at, keys)
		}
	}
}

func TestAStateReadsLikeAMapAndPebbleHoldsACut(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		db, state := openState(t)
		now, written, then, frozen := model{}, model{}, model{}, state.Freeze()
		var cut model
		for step := range 2000 {
			key, value := randomKey(random), fmt.Sprint(step)[:random.IntN(2)]
			_, present := now[string(key)]
			switch choice := random.IntN(100); {
			case choice < 25 && !present:
				Add(state, key, []byte(value))
				now[string(key)] = value
			case choice < 55:
				Set(state, key, []byte(value))
				now[string(key)] = value
			case choice < 95:
				Delete(state, key)
				delete(now, string(key))
			case choice == 95:
				DeleteUnder(state, key)
				maps.DeleteFunc(now, func(k, _ string) bool { return k >= string(key) && k < string(key.End()) })
			case choice == 96:
				must(frozen.Close())
				then, frozen = maps.Clone(now), state.Freeze()
			case cut == nil:
				state.Cut()
				cut = maps.Clone(now)
			default:
				must(state.WriteBack())
				written, cut = cut, nil
			}
			now.compare(t, random, state)
			then.compare(t, random, frozen)
			written.compare(t, random, db)
		}
		must(frozen.Close())
	}
}

func TestReadsGoOnDuringAWriteBack(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	_, state := openState(t)
	now := model{}
	for round := range 100 {
		for range 50 {
			key := randomKey(random)
			Set(state, key, []byte{byte(round)})
			now[string(key)] = string([]byte{byte(round)})
		}
		state.Cut()
		done := make(chan error, 1)
		go func() { done <- state.WriteBack() }()
		for range 5 {
			frozen := state.Freeze()
			now.compare(t, random, state)
			now.compare(t, random, frozen)
			must(frozen.Close())
		}
		must(<-done)
	}
}

func TestWhatIsAddedAndDeletedNeverReachesPebble(t *testing.T) {
	_, state := openState(t)
	Add(state, Key("lease"), []byte("held"))
	Delete(state, Key("lease"))
	if state.Held() != 0 || len(state.within(nil, nil)) != 0 {
		t.Errorf("%d bytes are held back: %v", state.Held(), state.within(nil, nil))
	}
}
