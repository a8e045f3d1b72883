package e2e

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestRunningNodesTakeUpRenewedCredentials(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	dir, mount, file := labtest.Dir(t), labtest.Dir(t), filepath.Join(t.TempDir(), "render.pem")
	labtest.Adopt(t, dir)
	succeeds(t, "up", "--dir", dir, "--tls", "--stores", "3", "--shards", "1", "--mounts", "1", "--detach")
	cluster, err := local.Open(dir)
	check(t, err)
	renew := func(file, name string, flags ...string) {
		succeeds(t, append([]string{"credential", "issue", name, "--out", file + ".new", "--dir", dir}, flags...)...)
		check(t, os.Rename(file+".new", file))
	}
	awaitWarning := func(want bool) {
		labtest.Eventually(t, patience, func() error {
			text := succeeds(t, "status", "--dir", dir)
			if strings.Contains(text, "The credential old (") != want {
				return errors.New(text)
			}
			return nil
		})
	}
	renew(file, "old", "--role", "render", "--valid", "1d")
	_, log := background(t, "mount", mount, "--metas", strings.Join(cluster.MetaAddresses(), ", "), "--credential", file)
	awaitText(t, "/proc/self/mounts", mount)
	awaitWarning(true)
	awaitText(t, log, "this node's credential expires")

	// These descriptors depend on a pass and on permits that were given to the old credential.
	content := bytes.Repeat([]byte("asset"), 1<<19)
	check(t, os.WriteFile(cluster.MountPath(0)+"/asset", content, 0o644))
	asset, err := os.Open(mount + "/asset")
	check(t, err)
	defer asset.Close()
	frame, err := os.Create(mount + "/frame")
	check(t, err)
	defer frame.Close()
	_, err = frame.WriteString("before, ")
	check(t, err)

	renew(file, "wider", "--role", "supervisor")
	awaitText(t, log, "its role or its limits differ")
	renew(file, "new", "--role", "render")
	renew(filepath.Join(filepath.Dir(cluster.Authority()), "server.pem"), "new-server", "--role", "server")
	awaitText(t, log, "took up a new credential")
	awaitWarning(false)
	labtest.Eventually(t, patience, func() error {
		if _, complaint, code := run(t, "credential", "revoke", "server", "--dir", dir); code != 0 {
			return errors.New(complaint)
		}
		return nil
	})

	_, err = frame.WriteString("after")
	check(t, errors.Join(err, frame.Close()))
	if got, err := os.ReadFile(cluster.MountPath(0) + "/frame"); string(got) != "before, after" {
		t.Errorf("the frame has %q, %v", got, err)
	}
	if got, err := io.ReadAll(asset); !bytes.Equal(got, content) {
		t.Errorf("read %d bytes of the asset's %d: %v", len(got), len(content), err)
	}
	awaitHealth(t, "--dir", dir)
}

func TestHoldsAndAMirrorOutlastTheirCredential(t *testing.T) {
	t.Parallel()
	if labtest.NeedFUSE(t); os.Geteuid() != 0 {
		labtest.Skip(t, "only root can run a mirror")
	}
	dir, keys := labtest.Dir(t), t.TempDir()
	labtest.Adopt(t, dir)
	succeeds(t, "up", "--dir", dir, "--tls", "--stores", "3", "--shards", "1", "--mounts", "1", "--detach")
	cluster, err := local.Open(dir)
	check(t, err)
	issue := func(name, file string) {
		succeeds(t, "credential", "issue", name, "--role", "supervisor", "--out", keys+"/new", "--dir", dir)
		check(t, os.Rename(keys+"/new", keys+"/"+file))
	}
	attach := func(name string) (shows, log string) {
		issue(name, name)
		mount := labtest.Dir(t)
		_, log = background(t, "mount", mount, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", keys+"/"+name)
		awaitText(t, "/proc/self/mounts", mount)
		return mount + "/shows", log
	}
	send := func(shows, day string) {
		check(t, errors.Join(os.MkdirAll(shows, 0o755), os.Mkdir(shows+"/.snap/"+day, 0o755)))
		succeeds(t, "mirror", shows, cluster.MountPath(0)+"/standby", "--once")
	}
	shows, log := attach("first")
	send(shows, "first")
	names := []string{"first", "second", "third"}
	for i, name := range names[1:] {
		issue(name, "first")
		awaitText(t, log, "name="+name+" ")
		send(shows, name)
		check(t, os.Remove(shows+"/.snap/"+names[i]))
	}

	shows, _ = attach("stranger")
	send(shows, "monday")
	send(shows, "tuesday")
	if os.Remove(shows+"/.snap/third") == nil {
		t.Error("another credential has released the mirror's hold")
	}
}

func TestARenewedMountCanBeRemountedAndRestarted(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	dir, mount, file := labtest.Dir(t), labtest.Dir(t), filepath.Join(t.TempDir(), "render.pem")
	labtest.Adopt(t, dir)
	succeeds(t, "up", "--dir", dir, "--tls", "--stores", "3", "--shards", "1", "--mounts", "1", "--detach")
	cluster, err := local.Open(dir)
	check(t, err)
	renew := func(name string) {
		succeeds(t, "credential", "issue", name, "--out", file+".new", "--dir", dir, "--role", "render")
		check(t, os.Rename(file+".new", file))
	}
	renew("first")
	command := []string{"mount", mount, "--metas", strings.Join(cluster.MetaAddresses(), ","), "--credential", file}
	log, doomed := filepath.Join(t.TempDir(), "log"), exec.CommandContext(t.Context(), labtest.Binary(t), command...)
	output, err := os.Create(log)
	check(t, err)
	doomed.Stderr = output
	check(t, errors.Join(doomed.Start(), output.Close()))
	awaitText(t, "/proc/self/mounts", mount)
	for _, name := range []string{"second", "third"} { // As a rule, the mount has not yet read the file that it finds.
		renew(name)
		labtest.Eventually(t, patience, func() error { return exec.Command(labtest.Binary(t), "remount", mount).Run() })
		check(t, os.WriteFile(mount+"/"+name, []byte("frame"), 0o644))
		awaitText(t, log, `took up a new credential" name=`+name)
	}
	check(t, doomed.Process.Kill())
	_ = doomed.Wait() // It has been killed.
	_, log = background(t, command...)
	awaitText(t, log, "ending the session of a dead mount")
	awaitText(t, log, "error=<nil>")
	awaitText(t, log, "msg=mounted")
}
