package store

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/realmfs/realmfs/internal/durable"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// After a recovery from a loss of metadata, the shards no longer name the versions of
// the files that were lost, and would have them deleted. But a better copy of the
// metadata may yet turn up. So the store keeps everything until an operator has accepted
// the recovery.
//
// An incarnation lives in one era, and acts on no word from a later one: notices wait
// for a map as new as the shard's, and shards give no verdict to a store of an earlier era.

// errNewEra ends an incarnation, so that the store joins the new era.
var errNewEra = errors.New("the cluster has recovered from a loss of metadata")

// eraFile holds the era in which the store last joined, in decimal. If it is lost, the
// store only tells the timeline once more which groups it holds.
const eraFile = stampFile + ".era"

func (s *store) heedRecovery(recovery *pb.Recovery) {
	switch was := s.keeping.Swap(recovery.GetPending()); {
	case !was && recovery.GetPending():
		s.log.Warn("deleting nothing until an operator runs 'realmfs accept-recovery'", "era", recovery.Era)
	case was && !recovery.GetPending():
		s.log.Info("an operator has accepted the recovery, so deleting goes on")
		s.ledger.review(s.heldGroups())
	}
}

func (d *directory) era() uint64 {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, eraFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 32))
	era, _ := strconv.ParseUint(string(text), 10, 64)
	return era
}

func (d *directory) setEra(era uint64) error {
	if d.era() == era {
		return nil
	}
	if err := durable.WriteFile(d.fs, d.path, eraFile, strconv.AppendUint(nil, era, 10)); err != nil {
		return fmt.Errorf("stamping %s: %w", d.path, err)
	}
	return nil
}
