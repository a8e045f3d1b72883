package control

import (
	"testing"

	"github.com/realmfs/realmfs/client"
)

func TestAFileThatARenameReplacesIsListedAgain(t *testing.T) {
	entries := []client.Entry{{Name: "frame"}, {Name: "frame", Attr: &client.Attr{Node: client.Node{Ino: 7}}}}
	calls := 0
	files, _, err := untilSettled(func() ([]File, bool, error) {
		calls++
		return []File{FileOf(entries[calls-1])}, false, nil
	})
	if err != nil || files[0].Ino != 7 {
		t.Fatalf("got %v, %v after %d listings", files, err, calls)
	}
}
