// Package layers has only a test, which keeps imports pointing down.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/realmfs/realmfs/"

// mayImport lists what each part may import besides itself and the foundations.
// A part is a directory and all beneath it that has no line of its own. Tests
// may import anything.
var mayImport = map[string][]string{
	"internal/realm":          nil,
	"internal/credential":     nil,
	"internal/wire":           nil,
	"internal/placement":      nil,
	"internal/wire/transport": nil,

	// Servers reach the network only through what they are given, so that they
	// also run in a simulation. They know nothing of the client.
	"internal/replica":         {"internal/durable", "internal/kv"},
	"internal/durable":         nil,
	"internal/cache":           nil,
	"internal/share":           nil,
	"internal/kv":              nil,
	"internal/placement/saved": {"internal/kv"},
	"internal/schedule":        nil,
	"internal/restore":         {"internal/compare"},
	"internal/mend":            nil,
	"internal/timeline":        {"internal/mend", "internal/restore", "internal/compare", "internal/schedule", "internal/replica", "internal/kv", "internal/placement/saved", "internal/share"},
	"internal/shard":           {"internal/cache", "internal/replica", "internal/kv", "internal/placement/saved", "internal/share"},
	"internal/meta":            {"internal/replica", "internal/timeline", "internal/shard"},
	"internal/store":           {"internal/cache", "internal/durable"},

	"internal/frames":  {"internal/compare"},
	"internal/compare": nil,
	"client":           {"internal/cache", "internal/compare", "internal/private", "internal/schedule", "internal/wire/transport"},
	"internal/control": {"client", "internal/frames"},
	"internal/mount":   {"client", "internal/control", "internal/frames"},
	"internal/console": {"client", "internal/admin", "internal/frames"},
	"internal/admin":   {"internal/mend", "internal/replica"},
	"internal/monitor": {"client", "internal/replica"},
	"internal/fstab":   {"internal/local"},
	"internal/tuning":  nil,
	"internal/private": nil,
	"internal/local":   {"internal/admin", "internal/private", "internal/wire/transport"},

	"internal/lab": {
		"client", "internal/admin", "internal/control", "internal/frames", "internal/lab/history", "internal/local",
		"internal/meta", "internal/replica", "internal/store", "internal/wire/transport",
	},
	// The judge shares no code with what it judges.
	"internal/lab/history": nil,
	"internal/cli": {
		"client", "internal/admin", "internal/control", "internal/lab", "internal/lab/history", "internal/local",
		"internal/console", "internal/frames", "internal/meta", "internal/monitor", "internal/mount", "internal/store",
		"internal/fstab", "internal/schedule", "internal/tuning", "internal/wire/transport",
	},
	"cmd":   {"internal/cli"},
	"tools": nil,

	"internal/e2e": nil, // Programs that tests build.
}

// foundations may import only those before them. Everything else may import all.
var foundations = []string{"internal/realm", "internal/credential", "internal/wire", "internal/placement"}

func partOf(dir string) string {
	for ; dir != "."; dir = path.Dir(dir) {
		if _, ok := mayImport[dir]; ok {
			return dir
		}
	}
	return ""
}

func allowed(from, to string) bool {
	below := foundations
	if i := slices.Index(foundations, from); i >= 0 {
		below = foundations[:i]
	}
	return from == to || slices.Contains(below, to) || slices.Contains(mayImport[from], to)
}

func TestImportsPointDown(t *testing.T) {
	root, imports, used := os.DirFS("../.."), 0, map[[2]string]bool{}
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		from := partOf(path.Dir(name))
		if from == "" {
			t.Errorf("%s is in no part: give it a line in mayImport", name)
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if dir, ours := strings.CutPrefix(imported, module); ours {
				used[[2]string{from, partOf(dir)}] = true
				if imports++; !allowed(from, partOf(dir)) {
					t.Errorf("%s may not import %s", name, dir)
				}
			}
		}
		return nil
	})
	if err != nil || imports == 0 {
		t.Fatalf("checked %d imports: %v", imports, err)
	}
	for from, others := range mayImport {
		for _, to := range others {
			if !used[[2]string{from, to}] {
				t.Errorf("%s no longer imports %s: take that out of mayImport", from, to)
			}
		}
	}
}
