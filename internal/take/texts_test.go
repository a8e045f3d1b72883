package take

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/mount/control"
)

func TestATextIsReadAgainUnlessItsListingIsTheSame(t *testing.T) {
	name, kept, opens := filepath.Join(t.TempDir(), "t1"), &texts{}, 0
	replace := func(text string) (ino uint64) {
		var stat syscall.Stat_t
		if os.WriteFile(name+".new", []byte(text), 0o644) != nil || os.Link(name+".new", name+text[:1]) != nil ||
			os.Rename(name+".new", name) != nil || syscall.Stat(name, &stat) != nil {
			t.Fatal("cannot replace the file")
		}
		return stat.Ino
	}
	expect := func(listed control.File, want string, wantOpens int) {
		t.Helper()
		listed.Name, listed.IsRegular, opens = "t1", true, 0
		kept.list("takes", []control.File{listed})
		got, err := kept.read("takes/t1", func() (*os.File, error) { opens++; return os.Open(name) })
		if err != nil || string(got) != want || opens != wantOpens {
			t.Fatalf("got %.10q by %d opens, want %.10q by %d: %v", got, opens, want, wantOpens, err)
		}
	}
	first := replace("a")
	expect(control.File{Ino: first}, "a", 1)
	expect(control.File{Ino: first}, "a", 0)
	expect(control.File{Ino: first, Generation: 1}, "a", 1)
	expect(control.File{Ino: first, Generation: 1, Dirty: true}, "a", 1)

	long := strings.Repeat("b", 100_000)
	second := replace(long)
	expect(control.File{Ino: first, Generation: 1}, long, 1) // It is replaced between the listing and the open.
	expect(control.File{Ino: first, Generation: 1}, long, 1)
	expect(control.File{Ino: second}, long, 1)
	expect(control.File{Ino: second}, long, 0)
}
