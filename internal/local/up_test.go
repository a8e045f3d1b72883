package local

import (
	"os"
	"path/filepath"
	"testing"
)

func TestUpDoesNotWaitForARemovedMeta(t *testing.T) {
	c := &Cluster{Dir: t.TempDir()}
	if err := os.MkdirAll(filepath.Dir(c.LogPath(founder)), 0o755); err != nil {
		t.Fatal(err)
	}
	for reason, removed := range map[string]bool{"this node has been removed from the cluster": true, "its disk has failed": false} {
		if err := os.WriteFile(c.LogPath(founder), []byte(reason), 0o644); err != nil {
			t.Fatal(err)
		}
		if err := c.awaitListening(t.Context(), []Node{founder}, Meta); (err == nil) != removed {
			t.Errorf("waiting for a meta that has exited because %s gives %v", reason, err)
		}
	}
}
