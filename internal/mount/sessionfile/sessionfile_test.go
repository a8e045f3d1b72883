package sessionfile

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

func TestATakenNameKeepsNoMountFromFindingItsPredecessor(t *testing.T) {
	shared := t.TempDir()
	if err := os.Symlink("/dev/null", fmt.Sprint(shared, "/realmfs-sessions-", os.Geteuid())); err != nil {
		t.Fatal(err)
	}
	first, err := createIn(shared, "/studio")
	if err != nil {
		t.Fatal(err)
	}
	defer first.Remove()
	second, err := createIn(shared, "/studio")
	if err != nil {
		t.Fatal(err)
	}
	defer second.Remove()
	if path, _ := first.Place(); !slices.Equal(second.earlier, []string{path}) {
		t.Errorf("the second mount found %v, and not %s", second.earlier, path)
	}
}
