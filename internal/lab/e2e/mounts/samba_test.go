package mounts

import (
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func asGateway(node local.Node, cmd *exec.Cmd) {
	if node.Kind == local.Mount && node.Index == 0 {
		cmd.Args = append(cmd.Args, "--gateway")
	}
}

// The mount makes some copies itself, and leaves the others to the kernel. None may return while no store can have it.
func TestAGatewayConfirmsACopyBeforeItReturns(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: asGateway})
	dir, scene := cluster.MountPath(0), strings.Repeat("scene ", 5000)
	write(t, dir+"/scene", scene)
	check(t, os.Mkdir(dir+"/.snap/earlier", 0o755))
	for name, from := range map[string]string{"live": "/scene", "restored": "/.snap/earlier/scene"} {
		source, err := os.Open(dir + from)
		check(t, err)
		defer source.Close()
		read(t, dir+from) // The copy then needs no store for its source.
		target, err := os.OpenFile(dir+"/"+name, os.O_WRONLY|os.O_CREATE, 0o644)
		check(t, err)
		defer target.Close()
		eachStore(t, cluster, cluster.Pause)
		var copied atomic.Bool
		ended := make(chan error)
		go func() {
			_, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, len(scene), 0)
			copied.Store(true)
			ended <- err
		}()
		time.Sleep(time.Second)
		wasEarly := copied.Load()
		eachStore(t, cluster, cluster.Resume)
		if check(t, <-ended); wasEarly || read(t, cluster.MountPath(1)+"/"+name) != scene {
			t.Errorf("the %s copy is not whole, or returned early: %v", name, wasEarly)
		}
	}
}

func TestSamba(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can run smbd")
	}
	for _, tool := range []string{"unshare", "ip", "smbd", "smbclient", "pdbedit", "setfacl"} {
		labtest.NeedTool(t, tool)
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
