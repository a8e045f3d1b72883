package meta

import (
	"bytes"
	"compress/bzip2"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func emptyDB(t *testing.T) *pebble.DB {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func recordedBy(t *testing.T, release string) []*run {
	data, err := os.ReadFile("testdata/" + release + ".log.bz2")
	if err == nil {
		data, err = io.ReadAll(bzip2.NewReader(bytes.NewReader(data)))
	}
	if err != nil {
		t.Fatal(err)
	}
	return parseRuns(release, data)
}

// If this fails, a change has given an old command another result. Put the change behind
// a level, as CONTRIBUTING.md says. The recordings and the hash are never made again.
func TestRecordedLogsGiveTheirRecordedStates(t *testing.T) {
	for release, want := range map[string]string{
		"5a6ff27":  "ecbd382463542492a776343b4abf41c47d4ece8e06ff3a573617e2a769b6cad9",
		"ced2b657": "f1a4c3aab8016a8b437d4209f8436bae8720df814583f50f097a09e6d5a75b09",
		"bd3f0ca6": "5e88e6a1c6502cd73ce918a7b757ee56c525691601a3907f62177aef291b6c9f",
		"ebf2288e": "3ec6ed648050b70a6011e2dfdd3de48e6fbabdeb897b7bb3d13585f9d54d8ac4",
	} {
		empty, all := emptyDB(t), sha256.New()
		for _, r := range recordedBy(t, release) {
			hash, err := r.check(empty)
			if err != nil {
				t.Fatalf("a command of %s has another result, which needs a level: %v", release, err)
			}
			all.Write(hash[:])
		}
		if got := fmt.Sprintf("%x", all.Sum(nil)); got != want {
			t.Errorf("the states of %s hash to %s, not %s", release, got, want)
		}
	}
}

func TestTheRecordedLogsHaveEveryKindOfCommand(t *testing.T) {
	// Those releases had so many kinds of each, but no recorded run of ced2b657 or bd3f0ca6 has release_pins, and none has renewed.
	wantKinds(t, "5a6ff27", map[proto.Message]int{&pb.TimelineCommand{}: 20, &pb.ShardCommand{}: 18, &pb.Event{}: 11, &pb.RecoveryStep{}: 11})
	wantKinds(t, "ced2b657", map[proto.Message]int{&pb.TimelineCommand{}: 24, &pb.ShardCommand{}: 21, &pb.Event{}: 13, &pb.RecoveryStep{}: 11})
	wantKinds(t, "bd3f0ca6", map[proto.Message]int{&pb.TimelineCommand{}: 27, &pb.ShardCommand{}: 22, &pb.Event{}: 13, &pb.RecoveryStep{}: 11})
	wantKinds(t, "ebf2288e", map[proto.Message]int{&pb.TimelineCommand{}: 27, &pb.ShardCommand{}: 22, &pb.Event{}: 13, &pb.RecoveryStep{}: 11})
}

func wantKinds(t *testing.T, release string, counts map[proto.Message]int) {
	traits := map[string]bool{}
	for _, r := range recordedBy(t, release) {
		maps.Copy(traits, r.traits())
	}
	for message, want := range counts {
		kinds := message.ProtoReflect().Descriptor().Oneofs().ByName("what").Fields()
		var missing []string
		for i := range kinds.Len() {
			if name := string(kinds.Get(i).FullName()); !traits[name] {
				missing = append(missing, name)
			}
		}
		if kinds.Len()-len(missing) != want {
			t.Errorf("the logs of %s have %d kinds of %T, and lack %v", release, kinds.Len()-len(missing), message, missing)
		}
	}
}

func TestLogsOfTheFirstReleasesGiveTheirRecordedStates(t *testing.T) {
	empty := emptyDB(t)
	for _, release := range []string{"d6cd3c2", "34e1abb"} {
		for _, r := range recordedBy(t, release) {
			if _, err := r.check(empty); err != nil {
				t.Fatalf("a command of %s has another result: %v", release, err)
			}
		}
	}
}
