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
	const want = "ecbd382463542492a776343b4abf41c47d4ece8e06ff3a573617e2a769b6cad9"
	empty, all := emptyDB(t), sha256.New()
	for _, r := range recordedBy(t, "5a6ff27") {
		hash, err := r.check(empty)
		if err != nil {
			t.Fatalf("an old command has another result, which needs a level: %v", err)
		}
		all.Write(hash[:])
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)); got != want {
		t.Errorf("the states hash to %s, not %s", got, want)
	}
}

func TestTheRecordedLogsHaveEveryKindOfCommand(t *testing.T) {
	traits := map[string]bool{}
	for _, r := range recordedBy(t, "5a6ff27") {
		maps.Copy(traits, r.traits())
	}
	// That release had so many kinds of each.
	for message, want := range map[proto.Message]int{&pb.TimelineCommand{}: 20, &pb.ShardCommand{}: 18, &pb.Event{}: 11, &pb.RecoveryStep{}: 11} {
		kinds := message.ProtoReflect().Descriptor().Oneofs().ByName("what").Fields()
		var missing []string
		for i := range kinds.Len() {
			if name := string(kinds.Get(i).FullName()); !traits[name] {
				missing = append(missing, name)
			}
		}
		if kinds.Len()-len(missing) != want {
			t.Errorf("the logs lack %v", missing)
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
