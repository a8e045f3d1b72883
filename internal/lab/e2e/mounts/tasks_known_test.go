//go:build knownbugs

package mounts

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
)

func TestATaskThatOnlyReadSucceedsWithoutTheHostsProcfs(t *testing.T) {
	needRoot(t)
	known.Bug(t, "fix3-reading-task-fails-for-anothers-write", func(t *testing.T) {
		cluster := startWithoutHostsProcfs(t)
		testReaderBeside(t, dirs{cluster.MountPath(0), cluster.MountPath(1)}, "chmod 600 out/log")
	})
}

func TestATaskPassesByItsOtherGroupsWithoutTheHostsProcfs(t *testing.T) {
	needRoot(t)
	known.Bug(t, "desk-pin-refuses-a-group-member-in-a-container", func(t *testing.T) {
		testTaskOfAGroupsMember(t, dirs{a: startWithoutHostsProcfs(t).MountPath(0)})
	})
}
