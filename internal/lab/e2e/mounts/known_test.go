//go:build knownbugs

package mounts

import (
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
