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
	"internal/acl":            nil,
	"internal/level":          nil,
	"internal/realm":          nil,
	"internal/credential":     nil,
	"internal/wire":           nil,
	"internal/placement":      nil,
	"internal/wire/transport": {"internal/process/overdue", "internal/process/sockets", "internal/process/workers"},

	// Servers reach the network only through what they are given, so that they
	// also run in a simulation. They know nothing of the client.
	"internal/meta/replica":          {"internal/process/machine", "internal/process/durable", "internal/meta/kv"},
	"internal/process/durable":       nil,
	"internal/process/cache":         nil,
	"internal/meta/share":            nil,
	"internal/meta/rounds":           nil,
	"internal/meta/kv":               nil,
	"internal/meta/saved":            {"internal/meta/kv"},
	"internal/snapshot/glob":         nil,
	"internal/snapshot/schedule":     {"internal/snapshot/glob"},
	"internal/meta/timeline/restore": {"internal/snapshot/compare"},
	"internal/meta/timeline/mend":    nil,
	"internal/meta/timeline":         {"internal/meta/timeline/mend", "internal/meta/timeline/restore", "internal/snapshot/compare", "internal/snapshot/schedule", "internal/meta/replica", "internal/meta/kv", "internal/meta/rounds", "internal/meta/saved", "internal/meta/share"},
	"internal/meta/shard":            {"internal/process/machine", "internal/process/cache", "internal/meta/replica", "internal/meta/kv", "internal/meta/rounds", "internal/meta/saved", "internal/meta/share"},
	"internal/meta":                  {"internal/meta/kv", "internal/meta/replica", "internal/meta/timeline", "internal/meta/shard"},
	"internal/store":                 {"internal/process/machine", "internal/process/cache", "internal/process/durable"},
	"internal/meta/backup":           {"internal/meta/replica", "internal/process/durable"},

	"internal/snapshot/frames":  {"client", "internal/snapshot/compare", "internal/snapshot/glob"},
	"internal/snapshot/compare": nil,
	"internal/snapshot/copier":  nil,
	"internal/snapshot/purge":   {"client", "internal/mount/control"},
	"internal/snapshot/send":    {"client", "internal/mount/control", "internal/process/workdir", "internal/snapshot/copier", "internal/snapshot/frames"},
	"internal/snapshot/mirror":  {"client", "internal/mount/control", "internal/snapshot/copier", "internal/snapshot/send"},
	"client":                    {"internal/process/cache", "internal/snapshot/compare", "internal/process/private", "internal/process/workers", "internal/snapshot/schedule", "internal/wire/transport"},
	"internal/mount/control":    {"client", "internal/process/machine", "internal/snapshot/frames"},
	"internal/mount/caller":     nil,
	"internal/mount":            {"client", "internal/mount/caller", "internal/mount/control", "internal/process/durable", "internal/process/overdue", "internal/process/private", "internal/snapshot/frames"},
	"internal/pin":              {"client", "internal/mount/control", "internal/process/workdir"},
	"internal/take":             {"client", "internal/mount/control", "internal/pin", "internal/process/workdir", "internal/snapshot/frames"},
	"internal/console":          {"client", "internal/admin", "internal/mount/control", "internal/process/cache", "internal/process/users", "internal/snapshot/frames", "internal/take"},
	"internal/admin":            {"internal/meta/timeline/mend", "internal/meta/replica"},
	"internal/cli/monitor":      {"client", "internal/process/sockets", "internal/meta/replica", "internal/snapshot/mirror"},
	"internal/cli/fstab":        {"internal/local", "internal/mount"},
	"internal/process/tuning":   {"internal/process/machine"},
	"internal/process/sockets":  nil,
	"internal/process/users":    nil,
	"internal/process/private":  nil,
	"internal/process/workdir":  nil,
	"internal/process/overdue":  nil,
	"internal/process/workers":  nil,
	"internal/process/machine":  nil,
	"internal/local":            {"internal/admin", "internal/process/private", "internal/wire/transport"},

	"internal/lab": {
		"client", "internal/admin", "internal/mount/control", "internal/snapshot/frames", "internal/lab/history", "internal/local",
		"internal/lab/margin", "internal/mount/caller", "internal/meta", "internal/meta/replica", "internal/store", "internal/wire/transport",
	},
	// The judge shares no code with what it judges.
	"internal/lab/history": nil,
	"internal/lab/margin":  nil,
	"internal/cli": {
		"client", "internal/admin", "internal/mount/control", "internal/lab", "internal/lab/history", "internal/local",
		"internal/console", "internal/snapshot/frames", "internal/meta", "internal/cli/monitor", "internal/mount", "internal/store",
		"internal/meta/backup",
		"internal/cli/fstab", "internal/snapshot/glob", "internal/snapshot/purge", "internal/snapshot/schedule", "internal/process/overdue", "internal/process/tuning", "internal/wire/transport",
		"internal/snapshot/copier", "internal/snapshot/send", "internal/snapshot/mirror", "internal/pin", "internal/take", "internal/process/users", "internal/process/workdir",
	},
	"cmd":   {"internal/cli"},
	"tools": {"internal/lab/margin"},

	"internal/lab/e2e": {"client"}, // Programs that tests build.
}

// foundations may import only those before them. Everything else may import all.
var foundations = []string{"internal/acl", "internal/level", "internal/realm", "internal/credential", "internal/wire", "internal/placement"}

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
	root, imports, used := os.DirFS("../../.."), 0, map[[2]string]bool{}
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		from := partOf(path.Dir(name))
		if from == "" {
			t.Errorf("%s is in no part: give it a line in mayImport", name)
			return nil
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../../"+name, nil, parser.ImportsOnly)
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
