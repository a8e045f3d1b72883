package local

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
)

func TestAClusterOnAFileSystemThatHangsKeepsItsPortsAndHoldsUpNoOther(t *testing.T) {
	tmp := t.TempDir()
	keepClaimsIn(t, tmp)
	defer func() { statOwner = os.Stat }()
	synctest.Test(t, func(t *testing.T) {
		statOwner = func(string) (os.FileInfo, error) {
			<-t.Context().Done()
			return nil, os.ErrNotExist
		}
		for _, owner := range []string{"hung", "new"} {
			if err := claimPorts(1, filepath.Join(tmp, owner), func(int) error { return nil }); err != nil {
				t.Fatal(err)
			}
		}
	})
	if links, _ := os.ReadDir(filepath.Join(tmp, "realmfs-ports")); len(links) != 2 {
		t.Errorf("two clusters have %d claims", len(links))
	}
}
