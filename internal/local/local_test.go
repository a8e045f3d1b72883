package local

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestClustersThatAreDownKeepTheirPorts(t *testing.T) {
	keepClaimsIn(t, t.TempDir())
	// Enough of them that choosing at random would collide.
	taken := map[string]bool{}
	for range 40 {
		c, err := Prepare(Options{Dir: t.TempDir(), Stores: 100})
		if err != nil {
			t.Fatal(err)
		}
		for _, address := range slices.Concat(c.Layout.Metas, c.Layout.Stores) {
			if taken[address] {
				t.Fatalf("%s was given twice", address)
			}
			taken[address] = true
		}
	}
}

func TestARemovedClusterGivesUpItsPorts(t *testing.T) {
	owner, claims, names := t.TempDir(), t.TempDir(), []string{"12288.1f"}
	os.Symlink(owner, claims+"/"+names[0])
	if !isClaimed(claims, names, 12288) {
		t.Error("a live claim was taken")
	}
	os.Remove(owner)
	if isClaimed(claims, names, 12288) {
		t.Error("a stale claim still counts")
	}
	if left, _ := os.ReadDir(claims); len(left) > 0 {
		t.Error("a stale claim was kept")
	}
}

func TestANodeThatExitsIsReportedWithItsLastWords(t *testing.T) {
	binary := t.TempDir() + "/broken"
	os.WriteFile(binary, []byte("#!/bin/sh\necho out of order >&2\n"), 0o755)
	if _, err := Up(t.Context(), Options{Dir: t.TempDir(), Binary: binary}); err == nil || !strings.Contains(err.Error(), "out of order") {
		t.Errorf("got %v", err)
	}
}
