package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A disk that a recovery or a restore has left out is sound, and an operator may yet prefer it. So it is set
// aside only on the word of a cluster that goes on without it, and keeps no mark of that: once it has been
// put back, it is judged afresh. That is safe, since it polls before it takes part.

const (
	leftOutOfEra     = "an operator has forced a recovery without this disk"
	leftOutOfRestore = "the cluster has been restored from a backup without this disk"
)

// errLeftOutDisk comes with ErrDamaged if the data is sound.
var errLeftOutDisk = errors.New("it has been left out")

// leaveOut stops the host, and makes its next start an empty one.
func (d *disk) leaveOut(reason string) error { return d.condemnAs(leftOutFile, reason) }

// takeLeftOutMark removes the mark, and returns an error that has the directory set aside if there was one.
func (d *disk) takeLeftOutMark(names []string) error {
	if !slices.Contains(names, leftOutFile) {
		return nil
	}
	reason, _ := d.readFile(leftOutFile) // Only for the log.
	if err := d.removeMark(leftOutFile); err != nil {
		return err
	}
	return fmt.Errorf("%w: %w: %s", ErrDamaged, errLeftOutDisk, reason)
}

// checkDamagedMark lets a disk go on that a release before level 3 has marked for being left out.
func (d *disk) checkDamagedMark(names []string) error {
	if !slices.Contains(names, damagedFile) {
		return nil
	}
	reason, _ := d.readFile(damagedFile) // What cannot be read counts as rot.
	if string(reason) == leftOutOfEra || string(reason) == leftOutOfRestore {
		return d.removeMark(damagedFile)
	}
	return damaged("an earlier run found that %s", reason)
}

func (d *disk) removeMark(name string) error {
	return errors.Join(d.fs.Remove(d.path(name)), durable.SyncDir(d.fs, d.dir))
}

// goesOnWithout reports whether the answers from eras that leave this member out show a crew that works,
// or that could if this member were empty. A lone disk that waits may only have been forgotten by an operator
// who has put the others back. It is believed only by a member that has served, and has lost its majority.
func (h *Host) goesOnWithout(p *poll, later []*pb.PollReply) bool {
	deserted := h.proven.Load() && len(p.replies)+1 < h.majority()
	return slices.ContainsFunc(later, func(reply *pb.PollReply) bool {
		fellows := 0
		for _, other := range later {
			if sameEra(other.Identity.Era, reply.Identity.Era) {
				fellows++
			}
		}
		return deserted || isProven(reply) || fellows >= h.majority()
	})
}

// areApart reports whether a recovery or a restore lies between two disks.
func areApart(a, b *pb.MetaIdentity) bool {
	return a.Cluster != 0 && b.GetCluster() == a.Cluster && (!sameEra(a.Era, b.Era) || !roster.SameHistory(a.Roster, b.Roster))
}

// mayTake reports whether a newer roster may be stored. One that gives this member's seat away has its data dropped
// in the end, so the crew must be of that data's era. After a forced recovery, it may have what nobody else has.
func (h *Host) mayTake(news *pb.Cluster) bool {
	id, groups := h.identity(), h.crew.Load().GetGroups()
	if id.Cluster == 0 || len(groups) == 0 || roster.Tenure(news, id.Address) == id.Tenure || mayBeOfAnotherHistory(id, news) {
		return true
	}
	addresses := roster.Addresses(roster.CrewOf(news, realm.Shard(groups[0])))
	replies := make([]*pb.PollReply, len(addresses))
	var calls sync.WaitGroup
	for i, address := range addresses {
		calls.Go(func() { replies[i] = askIdentity(h.life, h.config.Node, id.Roster, address) })
	}
	calls.Wait()
	fellows := &poll{}
	var later []*pb.PollReply
	for _, reply := range replies {
		if reply.GetIdentity().GetCluster() != id.Cluster {
			continue
		}
		if err := h.meetEra(reply.Identity.Era); err == nil {
			fellows.replies = append(fellows.replies, reply)
		} else if errors.Is(err, errLeftOut) {
			later = append(later, reply)
		}
	}
	if h.goesOnWithout(fellows, later) {
		_ = h.disk.leaveOut(leftOutOfEra) // That stops the host.
	}
	// An heir that waits for the data may be all that is left of the crew. Silence proves nothing.
	heirWaits := roster.Needs(news, id.Tenure) && slices.ContainsFunc(replies, func(reply *pb.PollReply) bool {
		return reply != nil && reply.Identity.GetCluster() == 0
	})
	return len(later) == 0 && (len(fellows.replies) > 0 || heirWaits)
}
