package mounts

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// borrowedVariable names the two mounts that a test borrows from the process which has started it in a container.
const borrowedVariable = "REALMFS_TEST_BORROWED_MOUNTS"

// newContainer is the start of a command that gets pid and mount namespaces of its own, with their /proc.
var newContainer = []string{"unshare", "--pid", "--fork", "--kill-child", "--mount-proc"}

// playInAContainer mounts on the host, and runs the test again in a container, where it plays the scenarios on those mounts.
// So the test, or subtest, should do nothing else.
func playInAContainer(t *testing.T, scenarios ...scenario) {
	if a, b, isInside := strings.Cut(os.Getenv(borrowedVariable), ":"); isInside {
		playIn(t, dirs{a, b}, scenarios...)
		return
	}
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	repeatInAContainer(t, borrowedVariable+"="+cluster.MountPath(0)+":"+cluster.MountPath(1), len(scenarios))
}

// repeatInAContainer runs the test again in a container, with one more environment variable. So many subtests must pass there.
func repeatInAContainer(t *testing.T, variable string, subtests int) {
	labtest.NeedTool(t, "unshare")
	args := slices.Concat(newContainer, []string{os.Args[0], "-test.v", "-test.run", known.Only(t.Name())})
	inside := exec.CommandContext(t.Context(), args[0], args[1:]...)
	inside.Env = append(os.Environ(), "REALMFS_TEST_BINARY="+labtest.Binary(t), variable)
	output, err := inside.CombinedOutput()
	shown := "| " + strings.ReplaceAll(string(output), "\n", "\n| ") // Or go test would take these lines for its own.
	switch passed := strings.Count(shown, "--- PASS: "+t.Name()+"/"); {
	case err == nil && strings.Contains(shown, "--- SKIP: "):
		labtest.Skip(t, "in the container:\n%s", shown)
	case err != nil || passed < subtests:
		t.Fatalf("in the container: %v\n%s", err, shown)
	}
}

func TestAContainersProgramsHaveTheirOwnGroupsAndCapabilities(t *testing.T) {
	t.Parallel()
	playInAContainer(t,
		scenario{"a member's write leaves a file setgid", testWriteByMember},
		scenario{"root needs its capability too", func(t *testing.T, d dirs) {
			testRootAsFormerOwner(t, d)
			check(t, errors.Join(os.Mkdir(d.b+"/shot", 0o755), os.Chown(d.a+"/shot", newOwner, newOwner)))
			check(t, os.Chmod(d.b+"/shot", 0o700))
		}},
		scenario{"no ACL is read after its removal", func(t *testing.T, d dirs) {
			testRemovedACL(t, d.a, 0o777, newOwner)
			testRemovedACL(t, d.a, 0o600, 0)
			testRemovedACL(t, d.b, 0o600, newOwner)
		}},
	)
}

// A worker of the kernel makes such an fsync, and is in the host's pid namespace.
func TestAnAsynchronousFsyncWorksOnAContainersOwnMount(t *testing.T) {
	const insideVariable = "REALMFS_TEST_IN_A_CONTAINER"
	t.Parallel()
	needRoot(t)
	if os.Getenv(insideVariable) == "" {
		repeatInAContainer(t, insideVariable+"=1", 1)
		return
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	playIn(t, dirs{cluster.MountPath(0), cluster.MountPath(1)}, scenario{"io_submit", func(t *testing.T, d dirs) {
		context, file := setUpAIO(t), open(t, d.a+"/frame", os.O_CREATE|os.O_WRONLY)
		_, err := file.WriteString("saved")
		check(t, err)
		submit(t, context, aioFsync, file, nil, 0)
		submit(t, context, aioFsync, open(t, d.a, os.O_RDONLY), nil, 0)
		if got, err := os.ReadFile(d.b + "/frame"); string(got) != "saved" {
			t.Errorf("another mount reads %q, %v", got, err)
		}
	}})
}

func TestAKilledProgramInAContainerEndsDuringAnOutage(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "unshare")
	cluster, meta := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1}), local.Node{Kind: local.Meta}
	check(t, cluster.Pause(meta))
	defer func() { check(t, cluster.Resume(meta)) }()
	args := slices.Concat(newContainer, []string{"bash", "-c", `mkdir "$0/shot" &
		until [[ $(</proc/$!/wchan) == request_wait_answer* ]]; do sleep 0.01; done
		kill -KILL $!; echo; wait $!; echo $?`, cluster.MountPath(0)})
	container := exec.CommandContext(t.Context(), args[0], args[1:]...)
	output, err := container.StdoutPipe()
	check(t, errors.Join(err, container.Start()))
	said := bufio.NewScanner(output)
	within(t, time.Minute, "the kill", func() error { said.Scan(); return said.Err() })
	within(t, 5*time.Second, "the killed caller", func() error { said.Scan(); return said.Err() })
	if check(t, container.Wait()); said.Text() != "137" {
		t.Errorf("it has ended with the status %q", said.Text())
	}
}
