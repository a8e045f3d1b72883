//go:build knownbugs

package faults_test

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

// This seed fences the untraced mount.
func TestAnUntracedMountGoesOnAfterAFence(t *testing.T) {
	known.RacyBug(t, "untraced-mount-stays-stuck", func(t *testing.T) {
		torture(t, "--untraced", "--seed", "1", "--rounds", "wake", "--duration", "13s")
	})
}
