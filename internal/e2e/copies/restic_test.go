package copies

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// startS3 runs an S3 server that keeps its objects in memory, and returns its address.
func startS3(t *testing.T) string {
	build := exec.CommandContext(t.Context(), "go", "tool", "-n", "-modfile=tools/s3-tool.mod", "gofakes3")
	build.Dir = "../../.."
	program, err := build.Output()
	check(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	address := listener.Addr().String()
	check(t, listener.Close())
	server := exec.CommandContext(t.Context(), strings.TrimSpace(string(program)), "-backend=memory", "-autobucket", "-quiet", "-host="+address)
	check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test kills it.
	labtest.Eventually(t, time.Minute, func() error {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return address
}

func TestResticReadsOnlyWhatChangedBetweenSnapshots(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "restic")
	labtest.NeedTool(t, "jq")
	s := sites{first: labtest.Start(t, local.Options{Mounts: 1}).MountPath(0) + "/shot", disk: labtest.Dir(t)}
	environment := append(os.Environ(), "RESTIC_REPOSITORY=s3:http://"+startS3(t)+"/studio", "RESTIC_PASSWORD=test",
		"RESTIC_CACHE_DIR="+s.disk+"/cache", "AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret")
	run := func(program string, args ...string) []byte {
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Env, cmd.Stderr = environment, t.Output()
		output, err := cmd.Output()
		check(t, err)
		return bytes.TrimSpace(output)
	}
	type summary struct {
		New        int `json:"files_new"`
		Changed    int `json:"files_changed"`
		Unmodified int `json:"files_unmodified"`
	}
	backUp := func(name string) (files summary) {
		s.snapshot(t, name)
		output := run("../../../docs/examples/restic-snapshot.sh", s.first, name, "--json")
		check(t, json.Unmarshal(output[bytes.LastIndexByte(output, '\n')+1:], &files))
		return files
	}

	check(t, os.MkdirAll(s.first+"/render", 0o755))
	for i := range 20 {
		check(t, os.WriteFile(fmt.Sprint(s.first, "/render/", i), noise(100000), 0o644))
	}
	run("restic", "init")
	backUp("monday")
	check(t, os.WriteFile(s.first+"/render/7", noise(100000), 0o644), os.WriteFile(s.first+"/render/new", nil, 0o644))
	if files := backUp("tuesday"); files != (summary{New: 1, Changed: 1, Unmodified: 19}) {
		t.Errorf("the second backup found %+v", files)
	}
	run("restic", "restore", "latest", "--target", s.disk+"/restored")
	wantEqual(t, s.first+"/.snap/tuesday/render", s.disk+"/restored/render")
}
