package sim

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
)

// missGroup stops the stores of one group until they are out. It returns what fsck then finds, and a way to start them.
func (w *warehouse) missGroup() (report *admin.FsckReport, bringBack func()) {
	w.writeFiles(100, 100)
	w.await(time.Minute, w.Tidy)
	var stopped []*Server
	w.loseGroup("/0", func(server *Server) {
		server.Kill()
		stopped = append(stopped, server)
	})
	time.Sleep(2 * placement.MinOutAfter)
	if report = w.fsck(); report.Lost == 0 {
		w.must(errors.New("nothing is lost"))
	}
	return report, func() {
		for _, server := range stopped {
			server.Start()
		}
	}
}

func TestNothingIsGivenUpIfItsStoresCameBackAfterTheLook(t *testing.T) {
	inWarehouse(t, Options{Stores: 6, Shards: 1}, func(w *warehouse) {
		report, bringBack := w.missGroup()
		bringBack()
		time.Sleep(10 * time.Second)
		if err := w.giveUp(report); !errors.Is(err, admin.ErrNoLongerLost) {
			t.Errorf("giving up what has come back gives %v", err)
		}
		if after := w.fsck(); after.GivenUp > 0 {
			t.Errorf("%d versions are given up", after.GivenUp)
		}
	})
}

// The stores finish the reviews of their start before the shard has the marks. Their next ones are at least 30 s after their start.
func TestStoresThatCameBackJustBeforeAGiveUpTakeItsMarksOff(t *testing.T) {
	inWarehouse(t, Options{Stores: 6, Shards: 1}, func(w *warehouse) {
		report, bringBack := w.missGroup()
		var once sync.Once
		sent := make(chan struct{})
		w.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.GiveUp.ID {
				once.Do(func() { close(sent) })
			}
			return simnet.Fate{DropRequest: call.Request.Method == wire.GiveUp.ID}
		})
		done := make(chan error, 1)
		go func() { done <- w.giveUp(report) }()
		<-sent
		bringBack()
		time.Sleep(4 * time.Second)
		w.Net.SetHook(nil)
		w.must(<-done)
		time.Sleep(8 * time.Second)
		if after := w.fsck(); after.GivenUp > 0 {
			t.Errorf("%d sound versions count as given up", after.GivenUp)
		}
	})
}

func TestALostFileThatIsDeletedAfterTheLookKeepsNoOtherFromBeingGivenUp(t *testing.T) {
	inWarehouse(t, Options{Stores: 6, Shards: 1}, func(w *warehouse) {
		report, _ := w.missGroup()
		w.must(w.fs.Unlink(w.ctx, "/0"))
		time.Sleep(10 * time.Second)
		w.must(w.giveUp(report))
		if after := w.fsck(); after.Lost > 0 || after.GivenUp != uint64(report.Lost-1) {
			t.Errorf("of %d versions, %d are given up and %d still lost", report.Lost, after.GivenUp, after.Lost)
		}
	})
}
