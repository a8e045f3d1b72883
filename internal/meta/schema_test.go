package meta

import (
	"os"
	"regexp"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/shard"
	"github.com/realmfs/realmfs/internal/meta/timeline"
)

// A message that the schema lacks is hashed by its encoding, which may differ between two sound builds.
// So each key must be in its package's table of keys, and the schema must agree with that table.
func TestTheSchemasHaveEveryKeyThatHoldsAMessage(t *testing.T) {
	row := regexp.MustCompile(`(?m)^//\t(\w(?:, \w)*) (?:.*?  pb\.(\w+))?`)
	for file, owner := range map[string]struct {
		schema kv.Schema
		prefix string
	}{
		"timeline/machine.go":      {timeline.Schema, ""},
		"shard/machine.go":         {shard.Schema, ""},
		"shard/records/records.go": {shard.Schema, "r"},
	} {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		listed := map[rune]bool{}
		for _, match := range row.FindAllStringSubmatch(string(source), -1) {
			letters, message := match[1], match[2]
			for _, letter := range letters {
				listed[letter] = true
			}
			kind, found := owner.schema[owner.prefix+letters]
			if message != "" && (!found || string(kind.Message.ProtoReflect().Descriptor().Name()) != message) {
				t.Errorf("%s says that key %s holds a pb.%s, but the schema does not", file, letters, message)
			}
		}
		used := regexp.MustCompile(`(?:\(|= |, )'(\w)'`).FindAllSubmatch(source, -1)
		if len(used) == 0 {
			t.Errorf("%s no longer defines the keys", file)
		}
		for _, match := range used {
			if !listed[rune(match[1][0])] {
				t.Errorf("the table of keys in %s lacks %s", file, match[1])
			}
		}
	}
}
