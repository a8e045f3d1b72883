package copier

import (
	"os"
	"testing"
)

// lateMarks notes that the file "frame" was closed only after some listings that have it.
type lateMarks struct {
	Marks
	listings int
}

func (m *lateMarks) Unfinished(dir string) (map[string]bool, error) {
	if _, err := os.Stat(dir + "/frame"); err == nil {
		m.listings--
		return map[string]bool{"frame": m.listings >= 0}, nil
	}
	return nil, nil
}

func TestACopyWaitsUntilItsClosesAreNoted(t *testing.T) {
	source, marks := t.TempDir(), &lateMarks{listings: 2}
	if err := os.WriteFile(source+"/frame", []byte("pixels"), 0o644); err != nil {
		t.Fatal(err)
	}
	c, err := Open(source, t.TempDir(), Options{
		Workers: 1, ReadBack: Auto, Ordered: true, DestinationMarks: marks, AwaitCloses: true, Report: func(p Problem) { t.Error(p) },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Copy(t.Context()); err != nil || marks.listings >= 0 {
		t.Errorf("the copy ended with %v while the frame was unfinished", err)
	}
}
