package mount

import (
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/caller"
)

func TestTheWatchOfKeptNodesComesToRest(t *testing.T) {
	fifo := t.TempDir() + "/fifo"
	var stat unix.Stat_t
	if err := unix.Mkfifo(fifo, 0o600); err != nil || unix.Stat(fifo, &stat) != nil {
		t.Fatal("no FIFO:", err)
	}
	holder := exec.CommandContext(t.Context(), "sh", "-c", `exec 3<>"$0"; echo; exec sleep 600`, fifo)
	ready, _ := holder.StdoutPipe()
	if err := holder.Start(); err != nil {
		t.Fatal(err)
	} else if _, err := ready.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	w, census := keptWatch{found: map[uint64]bool{}}, caller.Census{Device: stat.Dev, FIFOs: true}
	if w.look(map[uint32]bool{uint32(holder.Process.Pid): true}, census); !w.found[stat.Ino] {
		t.Fatal("the opener's descriptor has not been found")
	}
	_ = holder.Process.Kill()
	_ = holder.Wait() // It was killed.
	for range 2 {
		w.restsUntil = time.Time{}
		w.look(nil, census)
	}
	if w.found[stat.Ino] || w.foundBefore[stat.Ino] {
		t.Error("a closed descriptor still counts after two censuses")
	}
	w = keptWatch{wantsCensus: true}
	if w.look(nil, caller.Census{Device: ^uint64(0)}); w.wantsCensus {
		t.Error("another census is due, though nothing is kept")
	}
}
