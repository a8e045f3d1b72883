package meta

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/shard"
	"github.com/realmfs/realmfs/internal/meta/timeline"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// run is what one machine of an earlier release did between two calls of Load.
// testdata/recorder.go.txt wrote it, and describes the file.
type run struct {
	level   level.Level
	group   realm.Shard
	steps   []step // The first has no command, and makes the state that was loaded.
	encoded []byte
}

type step struct {
	index   uint64
	command []byte
	skipped bool
	changes []change
}

type change struct {
	key, value []byte
	deleted    bool
}

var releases = map[string]level.Level{"d6cd3c2": level.Disk5, "34e1abb": level.Disk6, "5a6ff27": level.One, "ced2b657": level.One, "bd3f0ca6": level.One, "ebf2288e": level.One}

func parseRuns(release string, data []byte) (runs []*run) {
	byID := map[uint64]*run{}
	for len(data) > 0 {
		id, a := protowire.ConsumeVarint(data[1:])
		key, b := protowire.ConsumeBytes(data[1+a:])
		value, c := protowire.ConsumeBytes(data[1+a+b:])
		r := byID[id]
		switch kind := data[0]; kind {
		case 'G':
			r = &run{level: releases[release], group: realm.Shard(binary.BigEndian.Uint16(key)), steps: []step{{}}}
			byID[id], runs = r, append(runs, r)
		case 'C', 'K':
			r.steps = append(r.steps, step{index: binary.BigEndian.Uint64(key), command: value, skipped: kind == 'K'})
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
	origin := func() level.Level { return r.level }
	var machine replica.Machine = &timeline.Machine{Origin: origin}
	if r.group != realm.Timeline {
		m := shard.NewMachine(r.group)
		machine, m.Origin = m, origin
	}
	if err := machine.Load(state); err != nil {
		panic(err)
	}
	return machine
}

// replay applies a run's commands with today's code, and compares each result with the
// recorded one.
func (r *run) replay(machine replica.Machine, then, now *kv.State) error {
	const wholeStateEvery = 64 // That finds the keys which only today's code writes.
	for i, s := range r.steps[1:] {
		s.redo(then)
		if s.skipped {
			machine.Skip(now, s.index, s.command)
		} else {
			machine.Apply(now, s.index, s.command)
		}
		keys := map[string]bool{}
		for _, c := range s.changes {
			keys[string(c.key)] = true
		}
		if (len(r.steps)-2-i)%max(wholeStateEvery, len(r.steps)/8) == 0 {
			r.addKeys(keys, then, now)
		}
		if err := r.compare(keys, then, now); err != nil {
			return fmt.Errorf("%w\n  after command %d: %.1000v", err, s.index, r.decode(s))
		}
	}
	return nil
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
		if r.endsWithTheLevel(key) {
			continue
		}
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

// endsWithTheLevel reports whether a key may differ, because raising the level removes it: it belongs to a session or is a trace.
func (r *run) endsWithTheLevel(key kv.Key) bool {
	letters := "syYpeJ"
	if r.group == realm.Timeline {
		letters = "s"
	}
	return r.level < level.One && bytes.ContainsAny(key[:1], letters)
}

// raise does what the first leaders of today's release do.
func (r *run) raise(state *kv.State, machine replica.Machine) {
	index, prefix := r.steps[len(r.steps)-1].index, kv.Key(replica.Prefix(r.group))
	apply := func(command proto.Message) { index++; machine.Apply(state, index, kv.Encode(nil, command)) }
	if r.group == realm.Timeline {
		apply(&pb.TimelineCommand{What: &pb.TimelineCommand_Reign{Reign: 1}})
		for kv.Get[pb.TimelineTotals](state, prefix.Byte('c')).Level < int32(level.Highest) {
			apply(&pb.TimelineCommand{What: &pb.TimelineCommand_Raise{Raise: int32(level.Highest)}})
		}
		return
	}
	apply(&pb.ShardCommand{What: &pb.ShardCommand_Reign{Reign: 1}})
	advance := func(event *pb.Event) {
		event.Position = kv.Get[pb.ShardTotals](state, prefix.Byte('c')).Position + 1
		apply(&pb.ShardCommand{What: &pb.ShardCommand_Advance{Advance: &pb.Events{Events: []*pb.Event{event}}}})
	}
	advance(&pb.Event{What: &pb.Event_Level{Level: int32(level.Highest)}})
	for key := range kv.Under(state, prefix.Byte('s')) {
		advance(&pb.Event{What: &pb.Event_Ended{Ended: key.LastUint()}})
	}
}

// check replays a run. Then it raises the level, both of the replica that has replayed the log and of one
// that has the recorded state on its disk, which must agree. It returns the hash from before that.
func (r *run) check(empty *pebble.DB) (hash [sha256.Size]byte, err error) {
	then, now := kv.NewState(empty), kv.NewState(empty)
	r.steps[0].redo(then)
	r.steps[0].redo(now)
	machine := r.load(now)
	if err := r.replay(machine, then, now); err != nil {
		return hash, err
	}
	hash = StateHash(now, r.group)
	r.raise(then, r.load(then))
	if r.raise(now, machine); StateHash(now, r.group) != StateHash(then, r.group) {
		raised, keys := &run{level: level.Highest, group: r.group}, map[string]bool{}
		r.addKeys(keys, then, now)
		err = errors.Join(errors.New("the hashes differ once the level is raised"), raised.compare(keys, then, now))
	}
	return hash, err
}

// valueAt returns nil only if the key is absent.
func valueAt(state *kv.State, key string) (value []byte) {
	kv.Read(state, kv.Key(key), func(stored []byte) { value = append([]byte{}, stored...) })
	return value
}
