//go:build knownbugs

package mounts

import (
	"errors"
	"io"
	"os"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

// A handle that is opened before the mapping is in use is direct, and its mmap drops all pages.
func TestAReadIntoAMappingStaysBesideAnotherMmap(t *testing.T) {
	known.RacyBug(t, "mount-read-into-mapping-lost", func(t *testing.T) {
		playAll(t, scenario{"mmap", func(t *testing.T, d dirs) {
			early := open(t, d.a+"/copy", os.O_CREATE|os.O_RDWR)
			testReadIntoMapping(t, d, func(string) error { return mapBriefly(early) })
		}})
	})
}

func TestTheOffsetAfterAnAppendIsTheEnd(t *testing.T) {
	known.Bug(t, "mount-append-goes-to-wrong-place", func(t *testing.T) {
		playAll(t, scenario{"offset", func(t *testing.T, d dirs) {
			file := afterAnotherMountsAppend(t, d, os.O_APPEND)
			_, err := file.WriteString("third")
			offset, seekErr := file.Seek(0, io.SeekCurrent)
			check(t, errors.Join(err, seekErr))
			if want := len("first second third"); offset != int64(want) {
				t.Fatalf("the offset is %d, in a file of %d bytes", offset, want)
			}
		}})
	})
}
