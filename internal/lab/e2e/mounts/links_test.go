package mounts

import (
	"errors"
	"os"
	"testing"
)

// Package managers install a program as a hard link into their cache, and programs find their plug-ins by /proc/self/exe.
func TestAnOpenFileKeepsItsPathWhenAnotherMountRemovesAnotherLink(t *testing.T) {
	t.Parallel()
	playAll(t, scenario{"links", func(t *testing.T, d dirs) {
		write(t, d.a+"/program", "code")
		check(t, errors.Join(os.Link(d.a+"/program", d.a+"/cached"), os.Link(d.a+"/program", d.a+"/spare")))
		program := open(t, d.b+"/program", os.O_RDONLY)
		wantFile(t, d.b+"/cached", "code")
		wantFile(t, d.b+"/spare", "code")
		for _, name := range []string{"/cached", "/spare"} {
			check(t, os.Remove(d.a+name))
			wantFile(t, d.b+"/program", "code")
			if path := pathOf(t, program); path != d.b+"/program" {
				t.Fatalf("without %s, the open file is said to be %s", name, path)
			}
		}
	}})
}
