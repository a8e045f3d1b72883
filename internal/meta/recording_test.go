package meta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/shard"
	"github.com/realmfs/realmfs/internal/meta/timeline"
	"github.com/realmfs/realmfs/internal/realm"
)

// run is what one machine of an earlier release did between two calls of Load.
// testdata/recorder.go.txt wrote it, and describes the file.
type run struct {
	group   realm.Shard
	steps   []step // The first has no command, and makes the state that was loaded.
	encoded []byte
}

type step struct {
	index   uint64
	command []byte
	changes []change
}

type change struct {
	key, value []byte
	deleted    bool
}

func parseRuns(data []byte) (runs []*run) {
	byID := map[uint64]*run{}
	for len(data) > 0 {
		id, a := protowire.ConsumeVarint(data[1:])
		key, b := protowire.ConsumeBytes(data[1+a:])
		value, c := protowire.ConsumeBytes(data[1+a+b:])
		r := byID[id]
		switch kind := data[0]; kind {
		case 'G':
			r = &run{group: realm.Shard(binary.BigEndian.Uint16(key)), steps: []step{{}}}
			byID[id], runs = r, append(runs, r)
		case 'C':
			r.steps = append(r.steps, step{index: binary.BigEndian.Uint64(key), command: value})
		case 'S', 'D':
			last := &r.steps[len(r.steps)-1]
			last.changes = append(last.changes, change{key, value, kind == 'D'})
		}
		r.encoded, data = append(r.encoded, data[:1+a+b+c]...), data[1+a+b+c:]
	}
	return runs
}

func (s step) redo(state *kv.State) {
	for _, c := range s.changes {
		if c.deleted {
			kv.Delete(state, c.key)
		} else {
			kv.Set(state, c.key, c.value)
		}
	}
}

func (r *run) load(state *kv.State) replica.Machine {
	var machine replica.Machine = shard.NewMachine(r.group)
	if r.group == realm.Timeline {
		machine = &timeline.Machine{}
	}
	if err := machine.Load(state); err != nil {
		panic(err)
	}
	return machine
}

// replay applies a run's commands with today's code, and compares each result with the
// recorded one. It returns both final states. The database stays empty.
func (r *run) replay(empty *pebble.DB) (then, now *kv.State, err error) {
	const wholeStateEvery = 64 // That finds the keys which only today's code writes.
	then, now = kv.NewState(empty), kv.NewState(empty)
	r.steps[0].redo(then)
	r.steps[0].redo(now)
	machine := r.load(now)
	for i, s := range r.steps[1:] {
		s.redo(then)
		machine.Apply(now, s.index, s.command)
		keys := map[string]bool{}
		for _, c := range s.changes {
			keys[string(c.key)] = true
		}
		if (len(r.steps)-2-i)%max(wholeStateEvery, len(r.steps)/8) == 0 {
			r.addKeys(keys, then, now)
		}
		if err := r.compare(keys, then, now); err != nil {
			return nil, nil, fmt.Errorf("%w\n  after command %d: %.1000v", err, s.index, r.decode(s.command))
		}
	}
	return then, now, nil
}

func (r *run) addKeys(keys map[string]bool, states ...*kv.State) {
	for _, state := range states {
		for key := range kv.Under(state, replica.Prefix(r.group)) {
			keys[string(key)] = true
		}
	}
}

func (r *run) compare(keys map[string]bool, then, now *kv.State) error {
	schema := schemaOf(r.group)
	for _, whole := range slices.Sorted(maps.Keys(keys)) {
		key := kv.Key(whole[len(replica.Prefix(r.group)):])
		was, is := valueAt(then, whole), valueAt(now, whole)
		if (was == nil) == (is == nil) && (bytes.Equal(was, is) || bytes.Equal(schema.Canonical(nil, key, was), schema.Canonical(nil, key, is))) {
			continue
		}
		describe := func(value []byte) string {
			if value == nil {
				return "absent"
			}
			plain, messages := schema.Decode(key, value)
			return fmt.Sprintf("%x %.1000v", plain, messages)
		}
		return fmt.Errorf("key %.2q %x of group %d differs\n  then: %s\n  now:  %s", key, key[1:], r.group, describe(was), describe(is))
	}
	return nil
}

// valueAt returns nil only if the key is absent.
func valueAt(state *kv.State, key string) (value []byte) {
	kv.Read(state, kv.Key(key), func(stored []byte) { value = append([]byte{}, stored...) })
	return value
}
