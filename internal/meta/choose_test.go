package meta

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

var recordings = flag.String("recordings", "", "a directory, named like a release, in which scripts/record-logs has recorded that release's tests")

// A release's own tests make hundreds of megabytes of recordings. This replays them all, and chooses a few for testdata.
func TestAllRecordings(t *testing.T) {
	if *recordings == "" {
		t.Skip("scripts/record-logs runs this")
	}
	files, _ := filepath.Glob(filepath.Join(*recordings, "trace*"))
	empty, traits, commands := emptyDB(t), map[*run]map[string]bool{}, 0
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range parseRuns(filepath.Base(*recordings), data) {
			if err := r.tryReplay(empty); err != nil {
				t.Errorf("%s: %v", filepath.Base(file), err) // As it must, if a test has changed a limit or a record by hand.
				continue
			}
			traits[r], commands = r.traits(), commands+len(r.steps)-1
		}
	}
	t.Logf("%d runs with %d commands agree", len(traits), commands)
	if err := os.WriteFile(filepath.Join(*recordings, "chosen"), choose(traits), 0o600); err != nil {
		t.Fatal(err)
	}
}

// choose takes the run with the most new traits for its size, again and again. A run
// that brings too few is left out, unless one of them is a kind of command.
func choose(traits map[*run]map[string]bool) (chosen []byte) {
	const maxBytesPerTrait = 60 << 10
	cost := func(r *run) float64 { return float64(len(r.encoded)) / float64(len(traits[r])) }
	for len(traits) > 0 {
		best := slices.MinFunc(slices.Collect(maps.Keys(traits)), func(a, b *run) int { return cmp.Compare(cost(a), cost(b)) })
		news := slices.Collect(maps.Keys(traits[best]))
		if cost(best) <= maxBytesPerTrait || slices.ContainsFunc(news, kindOfCommand.MatchString) {
			chosen = append(chosen, best.encoded...)
		}
		for r, others := range traits {
			for _, trait := range news {
				delete(others, trait)
			}
			if len(others) == 0 {
				delete(traits, r)
			}
		}
	}
	return chosen
}

var kindOfCommand = regexp.MustCompile(`^realmfs\.(TimelineCommand|ShardCommand|Event|RecoveryStep)\.[a-z_]+$`)

func (r *run) decode(command []byte) proto.Message {
	if r.group == realm.Timeline {
		return kv.Decode[pb.TimelineCommand](command)
	}
	return kv.Decode[pb.ShardCommand](command)
}

// traits lists the fields that a run's commands and records use, and about how many keys each kind of command has changed.
func (r *run) traits() map[string]bool {
	traits := map[string]bool{}
	for _, s := range r.steps[1:] {
		command, kind := r.decode(s.command).ProtoReflect(), ""
		if what := command.WhichOneof(command.Descriptor().Oneofs().ByName("what")); what != nil {
			kind = string(what.FullName())
		}
		addFields(traits, "", command)
		traits[fmt.Sprintln(kind, bits.Len(uint(len(s.changes))))] = true
		for _, c := range s.changes {
			key := kv.Key(c.key[len(replica.Prefix(r.group)):])
			letters := string(key[:1])
			if letters == "r" && r.group != realm.Timeline {
				letters = string(key[:2])
			}
			if traits[fmt.Sprintln(kind, letters, c.deleted)] = true; !c.deleted {
				_, messages := schemaOf(r.group).Decode(key, c.value)
				for _, message := range messages {
					addFields(traits, "stored ", message.ProtoReflect())
				}
			}
		}
	}
	return traits
}

func addFields(traits map[string]bool, prefix string, message protoreflect.Message) {
	for field, value := range message.Range {
		switch traits[prefix+string(field.FullName())] = true; {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for i := range value.List().Len() {
				addFields(traits, prefix, value.List().Get(i).Message())
			}
		default:
			addFields(traits, prefix, value.Message())
		}
	}
}

func (r *run) tryReplay(empty *pebble.DB) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	_, err = r.check(empty)
	return err
}
