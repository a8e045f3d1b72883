package mounts

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestSamba(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can run smbd")
	}
	for _, tool := range []string{"unshare", "ip", "smbd", "smbclient", "pdbedit", "setfacl"} {
		labtest.NeedTool(t, tool)
	}
	asGateway := func(node local.Node, cmd *exec.Cmd) {
		if node.Kind == local.Mount && node.Index == 0 {
			cmd.Args = append(cmd.Args, "--gateway")
		}
	}
	cluster, signals := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: asGateway}), labtest.Dir(t)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		t.Run("script", func(t *testing.T) {
			d := dirs{cluster.MountPath(1), cluster.MountPath(0)}
			shell(t, d, strings.Join(cluster.MetaAddresses(), ","), "SIGNALS="+signals+"; "+read(t, "testdata/samba.bash"))
		})
	}()
	defer func() { <-ended }()
	// The script asks for a fault by making a file, and waits until that is gone.
	serve := func(name string, fault func()) {
		for _, err := os.Stat(signals + name); err != nil; _, err = os.Stat(signals + name) {
			select {
			case <-ended:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
		fault()
		check(t, os.Remove(signals+name))
	}
	serve("/pause-stores", func() { eachStore(t, cluster, cluster.Pause) })
	serve("/fence", func() {
		defer eachStore(t, cluster, cluster.Resume)
		fenceAll(t, cluster)
	})
}
