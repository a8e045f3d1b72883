package mounts

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// wantFaults awaits a verdict on the one frame of a shot. The shards hear of a last close a moment after it.
func wantFaults(t *testing.T, frame string, want ...string) {
	t.Helper()
	shot := filepath.Dir(frame)
	labtest.Eventually(t, time.Minute, func() error {
		name := rand.Text()
		check(t, os.Mkdir(shot+"/.snap/"+name, 0o755))
		printed, _ := exec.Command(labtest.Binary(t), "snapshot", "frames", shot, name, "--range", "1", "--trust", "*.abc", "--json").Output() // Any fault fails it.
		var report struct{ Sequences []map[string]any }
		if err := json.Unmarshal(printed, &report); err != nil || len(report.Sequences) != 1 {
			t.Fatalf("the verdict is %s, %v", printed, err)
		}
		got := slices.DeleteFunc([]string{"open", "abandoned", "rewritten"}, func(fault string) bool {
			return slices.Contains([]string{"", "[]", "<nil>"}, fmt.Sprint(report.Sequences[0][fault]))
		})
		if !slices.Equal(got, want) {
			return fmt.Errorf("the frame is %v, want %v", got, want)
		}
		return nil
	})
}

// startHanging returns what kills a command, once that has printed a line.
func startHanging(t *testing.T, cmd *exec.Cmd) (kill func()) {
	output, err := cmd.StdoutPipe()
	check(t, errors.Join(err, cmd.Start()))
	_, err = output.Read(make([]byte, 1))
	check(t, err)
	return func() {
		check(t, cmd.Process.Kill())
		_ = cmd.Wait() // It was killed.
	}
}

// hangAfter writes a frame with a shell's commands, which have it as descriptor 3.
func hangAfter(t *testing.T, frame, commands string) (kill func()) {
	return startHanging(t, exec.CommandContext(t.Context(), "sh", "-c", `exec 3<>"$0"; `+commands+`; echo; exec sleep 600`, frame))
}

// closingMapper stores to the file that it has inherited, and keeps only the mapping.
const closingMapper = `
import ctypes, os, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
ctypes.memset(libc.mmap(None, ctypes.c_size_t(4096), 3, 1, 3, ctypes.c_long(0)), 65, 1)
os.close(3)
print(flush=True)
time.sleep(600)
`

// It runs alone, since the programs that other tests start would close their copies of its files.
func TestAWritersStateOutlastsWhatDoesNotConcernIt(t *testing.T) {
	needProcfs(t)
	labtest.NeedTool(t, "python3")
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1})
	again := func() { check(t, remount(t, cluster.MountPath(0))) }
	for name, play := range map[string]func(t *testing.T, frame string){
		"a truncation by path": func(t *testing.T, frame string) {
			hangAfter(t, frame, "printf half >&3")()
			wantFaults(t, frame, "open", "abandoned")
			check(t, syscall.Truncate(frame, 4))
			wantFaults(t, frame, "open", "abandoned")
		},
		"a child process": func(t *testing.T, frame string) {
			testTwoDescriptors(t, frame, func() { check(t, exec.Command("true").Run()) })
		},
		"a truncation by path between two descriptors": func(t *testing.T, frame string) {
			testTwoDescriptors(t, frame, func() { check(t, syscall.Truncate(frame, 4)) })
		},
		"its own emptying by path":          func(t *testing.T, frame string) { testDeathAfterEmptying(t, frame, "os.truncate(path, 0)") },
		"its own emptying by an open":       func(t *testing.T, frame string) { testDeathAfterEmptying(t, frame, "open(path, 'w').close()") },
		"a remount between two descriptors": func(t *testing.T, frame string) { testTwoDescriptors(t, frame, again) },
		"a remount before the opener's death": func(t *testing.T, frame string) {
			kill := hangAfter(t, frame, "env printf half >&3")
			again()
			kill()
			wantFaults(t, frame, "open", "abandoned")
		},
		"a remount before a mapper's death": func(t *testing.T, frame string) {
			file, mapper := open(t, frame, os.O_CREATE|os.O_RDWR), exec.CommandContext(t.Context(), "python3", "-c", closingMapper)
			writeAt(t, file, 0, "frame")
			mapper.ExtraFiles = []*os.File{file}
			kill := startHanging(t, mapper)
			again()
			kill()
			check(t, file.Close())
			wantFaults(t, frame, "open", "abandoned")
		},
		"a remount in an overwrite": func(t *testing.T, frame string) {
			write(t, frame, "take one")
			file := open(t, frame, os.O_WRONLY)
			check(t, file.Truncate(8))
			again()
			writeAt(t, file, 0, "take two")
			check(t, file.Close())
			wantFaults(t, frame, "rewritten")
		},
		"a remount in a retry": func(t *testing.T, frame string) {
			hangAfter(t, frame, "printf half >&3")()
			file := open(t, frame, os.O_WRONLY)
			writeAt(t, file, 0, "w")
			again()
			writeAt(t, file, 1, "hole")
			check(t, file.Close())
			wantFaults(t, frame)
		},
		"a remount before a hung task's death": func(t *testing.T, frame string) {
			const script = "import sys, time; f = open(sys.argv[1], 'wb', 0); f.write(b'half'); print(flush=True); time.sleep(600)"
			kill := startHanging(t, exec.CommandContext(t.Context(), "python3", "-c", script, frame))
			write(t, frame, "whole")
			again()
			kill()
			wantFaults(t, frame)
		},
	} {
		t.Run(name, func(t *testing.T) {
			shot := filepath.Join(cluster.MountPath(0), name)
			check(t, os.Mkdir(shot, 0o755))
			play(t, shot+"/cache.0001.abc")
		})
	}
}

func testTwoDescriptors(t *testing.T, frame string, between func()) {
	first := open(t, frame, os.O_CREATE|os.O_WRONLY)
	writeAt(t, first, 0, "head")
	between()
	second := open(t, frame, os.O_WRONLY)
	writeAt(t, second, 4, "tile")
	check(t, errors.Join(second.Close(), first.Close()))
	wantFaults(t, frame)
}

func testDeathAfterEmptying(t *testing.T, frame, emptying string) {
	script := "import os, sys, time; path = sys.argv[1]; kept = open(path, 'w'); " + emptying +
		"; header = open(path, 'a'); header.write('head'); header.close(); print(flush=True); time.sleep(600)"
	startHanging(t, exec.CommandContext(t.Context(), "python3", "-c", script, frame))()
	wantFaults(t, frame, "open", "abandoned")
}
