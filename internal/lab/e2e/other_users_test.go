package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func asNobody(t *testing.T, program string, args ...string) *exec.Cmd {
	t.Helper()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as another user")
	}
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	return cmd
}

func TestAClusterWithoutTLSServesOnlyItsUserAndRoot(t *testing.T) {
	t.Parallel()
	for _, insecure := range []bool{false, true} {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Prepare: func(_ local.Node, cmd *exec.Cmd) {
			cmd.Args = append(cmd.Args, fmt.Sprint("--insecure=", insecure))
		}})
		target := "--metas=" + cluster.MetaAddresses()[0]
		succeeds(t, "clients", target)
		said, err := asNobody(t, labtest.Binary(t), "clients", target).CombinedOutput()
		if refused := err != nil && strings.Contains(string(said), "only root and the user who runs it"); insecure && err != nil || !insecure && !refused {
			t.Errorf("with --insecure=%v, another user got %v: %s", insecure, err, said)
		}
	}
}

// The listener prints how many bytes each caller has sent.
const listener = `
import socket, sys
server = socket.create_server((sys.argv[1], int(sys.argv[2])))
while True:
    caller = server.accept()[0]
    print("got", len(caller.recv(1 << 16)), flush=True)
    caller.close()
`

func TestAnotherUserAtAStoppedStoresPortIsSentNothing(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "/usr/bin/python3")
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	store := local.Node{Kind: local.Store}
	host, port, _ := net.SplitHostPort(cluster.Address(store))
	stranger := asNobody(t, "/usr/bin/python3", "-c", listener, host, port)
	log, err := os.Create(labtest.Dir(t) + "/log")
	check(t, err)
	defer log.Close()
	check(t, cluster.Kill(store))
	stranger.Stdout, stranger.Stderr = log, log
	check(t, stranger.Start())
	t.Cleanup(func() { _ = stranger.Wait() })

	// Saves go on until they have called the stranger, as a rule with each of the first files.
	var heard []byte
	labtest.Eventually(t, patience, func() error {
		check(t, os.WriteFile(cluster.MountPath(0)+"/secret", []byte("fees"), 0o600))
		if heard, err = os.ReadFile(log.Name()); strings.Count(string(heard), "got") < 3 {
			return fmt.Errorf("the stranger has heard %q, %w", heard, err)
		}
		return nil
	})
	if strings.ContainsAny(string(heard), "123456789") {
		t.Errorf("the stranger was sent bytes:\n%s", heard)
	}
}
