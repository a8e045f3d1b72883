package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/shard/quota"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// problemsWith audits the root's shard as if some keys had other values, or none.
func (w *world) problemsWith(edits map[string][]byte) string {
	state := kv.NewState(w.db)
	for key, value := range edits {
		if value == nil {
			kv.Delete(state, kv.Key(key))
		} else {
			kv.Set(state, kv.Key(key), value)
		}
	}
	return strings.Join(w.shards[1].audit(state, func(bool) bool { return true }).Problems, "\n")
}

func TestTheAuditNamesEachVersionWhoseCountIsWrong(t *testing.T) {
	w := newWorld(t)
	for i := range 300 {
		w.write(fmt.Sprint("f", i))
	}
	var keys []string
	for key := range kv.Under(w.db, w.shards[1].keys.records.Byte('v')) {
		keys = append(keys, string(key))
	}
	stranger := keys[0][:len(keys[0])-1] + "x"
	counted := func(times uint64) []byte { return kv.Key(nil).Uint(times).Uint(0).Uint(0) }
	// The differences add up to nothing, so a plain sum would miss them.
	problems := w.problemsWith(map[string][]byte{
		keys[1]: nil, keys[2]: counted(0), keys[3]: counted(2), stranger: counted(1),
	})
	want := []string{
		fmt.Sprintf("version %x is named, but not counted", keys[1]),
		fmt.Sprintf("version %x is counted 0 times, but named 1 times", keys[2]),
		fmt.Sprintf("version %x is counted 2 times, but named 1 times", keys[3]),
		fmt.Sprintf("version %x is counted 1 times, but named 0 times", stranger),
	}
	if !slices.Equal(slices.Sorted(strings.SplitSeq(problems, "\n")), slices.Sorted(slices.Values(want))) {
		t.Errorf("the audit found:\n%s", problems)
	}

	all := map[string][]byte{}
	for _, key := range keys {
		all[key] = nil
	}
	if found := strings.Count(w.problemsWith(all), "not counted"); found != 100 {
		t.Errorf("of 300 wrong counts the audit listed %d, and not as many as it may", found)
	}
}

func TestTheUsageOfAQuotaIsStoredAndAudited(t *testing.T) {
	w := newWorld(t)
	root := uint64(realm.Root)
	w.write("before")
	m := w.shards[1]
	w.apply(m, &pb.ShardCommand{What: &pb.ShardCommand_Advance{Advance: &pb.Events{Events: []*pb.Event{
		{Position: m.totals.Position + 1, What: &pb.Event_Quota{Quota: &pb.Quota{Dir: root, Files: 100}}},
	}}}})
	r := w.read(realm.Root)
	count := &pb.ShardCommand{What: &pb.ShardCommand_Counted{Counted: m.meter.Read().Count(r, r.Inodes())}}
	w.write("during")
	w.apply(m, count)
	w.apply(m, count) // As if two leaders had counted.
	w.write("after")

	w.restart()
	meter := &w.shards[1].meter
	if got := quota.NewBook(1).Describe(meter, root); meter.Outdated() || got.UsedFiles != 3 || got.UsedBytes != 3 {
		t.Errorf("after a restart the usage is %v, and needs a count: %v", got, meter.Outdated())
	}
	if problems := w.problemsWith(map[string][]byte{string(m.keys.usage.Uint(root)): nil}); !strings.Contains(problems, "lacks 3 bytes and 3 files") {
		t.Errorf("the audit found only %q", problems)
	}
}
