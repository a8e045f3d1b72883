package store

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// After a recovery from a loss of metadata, the shards no longer name the versions of
// the files that were lost, and would have them deleted. But a better copy of the
// metadata may yet turn up. So the store keeps everything until an operator has accepted
// the recovery, and repairs it too: see unnamed.go.
//
// An incarnation lives in one era, and acts on no word from a later one: notices wait
// for a map as new as the shard's, and shards give no verdict to a store of an earlier era.

// errNewEra ends an incarnation, so that the store joins the new era.
var errNewEra = errors.New("the cluster has recovered from a loss of metadata")

// eraFile holds the era in which the store last joined, in decimal. If it is lost, the
// store only tells the timeline once more which groups it holds.
const eraFile = stampFile + ".era"

// restoresFile holds about the highest number that a rollback or a clone has had, in
// decimal. A timeline that has gone back would otherwise use such numbers again.
const restoresFile = stampFile + ".restores"

func (s *store) heedRecovery(recovery *pb.Recovery) {
	s.ledger.setKeeping(recovery.GetPending())
	switch was := s.keeping.Swap(recovery.GetPending()); {
	case !was && recovery.GetPending():
		s.log.Warn("deleting nothing until an operator runs 'realmfs accept-recovery'", "era", recovery.Era)
	case was && !recovery.GetPending():
		s.log.Info("an operator has accepted the recovery, so deleting goes on")
		s.ledger.review(s.heldGroups())
	}
}

func (d *directory) era() uint64 { return d.readNumber(eraFile) }

func (d *directory) setEra(era uint64) error {
	if d.era() == era {
		return nil
	}
	return d.writeNumber(eraFile, era)
}

// noteRestores keeps restoresFile within realm.RestoresPerNote of the timeline's count.
// A full disk does not stop the store for that, since the other stores have the number too.
func (s *store) noteRestores(dir *directory, restores uint64) {
	if restores < s.restores+realm.RestoresPerNote {
		return
	}
	if err := dir.writeNumber(restoresFile, restores); err != nil {
		s.log.Debug("could not note the count of rollbacks", "error", err)
		return
	}
	s.restores = restores
}

// readNumber returns 0 if the file is missing or damaged.
func (d *directory) readNumber(name string) uint64 {
	number, _ := strconv.ParseUint(d.readLine(name), 10, 64)
	return number
}

// readLine returns what can be read of a short file.
func (d *directory) readLine(name string) string {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if err != nil {
		return ""
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 256))
	return string(text)
}

func (d *directory) writeNumber(name string, number uint64) error {
	if err := durable.WriteFile(d.fs, d.path, name, strconv.AppendUint(nil, number, 10)); err != nil {
		return fmt.Errorf("stamping %s: %w", d.path, err)
	}
	return nil
}
