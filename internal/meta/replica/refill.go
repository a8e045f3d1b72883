package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// A wrong checksum stays wrong, but a refused read may be a passing fault of a controller
// that the whole crew shares. So a member gives its data up for that only while a majority
// without it has theirs. It answers nobody meanwhile, so two cannot rely on each other.
// Others that are unproven (recovery.go) may have old disks, so they count only once a second try has failed too.

// othersStartWithin is how long such a member looks for others that were started with it.
const othersStartWithin = 3 * time.Second

// openOrRefill opens a host, on an empty directory if the data is damaged.
func openOrRefill(config Config) (*Host, error) {
	if err := checkNotRestoring(config); err != nil {
		return nil, err
	}
	w := &watchdog{}
	h, err := open(config, w)
	if errors.Is(err, ErrDamaged) && w.refused.Load() && !othersHaveTheirData(config, isProven) {
		config.Log.Warn("the disk has refused a read, but this node keeps its data, which the others may need", "reason", err)
		mark := config.FS.PathJoin(config.Dir, dataDir, unreadableFile)
		if err := config.FS.Remove(mark); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		w = &watchdog{}
		if h, err = open(config, w); errors.Is(err, ErrDamaged) && w.refused.Load() && !othersHaveTheirData(config, isNotBlank) {
			return nil, fmt.Errorf("%w; it is kept, since too few other meta nodes answer that have theirs: "+
				"start those and then this one, or mend the disk", err)
		}
	}
	if !errors.Is(err, ErrDamaged) {
		return h, err
	}
	if err := setAside(config, err); err != nil {
		return nil, err
	}
	return open(config, &watchdog{})
}

// othersHaveTheirData reports whether the answers of a majority without this member pass a test.
func othersHaveTheirData(config Config, counts func(*pb.PollReply) bool) bool {
	known := rosterOfUnopened(config)
	crew, _ := roster.Seat(known, config.Self)
	if crew == nil {
		return known != nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), othersStartWithin)
	defer cancel()
	for ; ctx.Err() == nil; _ = wire.Sleep(ctx, pollPause) {
		var whole atomic.Int64
		var calls sync.WaitGroup
		for _, seat := range crew.Seats {
			calls.Go(func() {
				if seat.Address != config.Self && hasItsData(ctx, config.Node, known, seat, counts) {
					whole.Add(1)
				}
			})
		}
		if calls.Wait(); int(whole.Load()) > len(crew.Seats)/2 {
			return true
		}
	}
	return false
}

func hasItsData(ctx context.Context, node *wire.Node, known *pb.Cluster, seat *pb.Seat, counts func(*pb.PollReply) bool) bool {
	reply := askIdentity(ctx, node, known, seat.Address)
	id := reply.GetIdentity()
	return id.GetCluster() != 0 && counts(reply) && id.Tenure == seat.Tenure && disagreement(known, id.Roster) == nil
}

// askIdentity polls in no member's name, which is answered with the identity alone. After a failure it returns nil.
func askIdentity(ctx context.Context, node *wire.Node, known *pb.Cluster, address string) *pb.PollReply {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	reply, err := sendPoll.Call(ctx, node, address, &pb.PollRequest{Asker: &pb.MetaIdentity{Roster: known}})
	if err != nil {
		return nil
	}
	return reply
}

// rosterOfUnopened returns the best roster that can be had, or nil. The identity file may be what cannot be read.
func rosterOfUnopened(config Config) *pb.Cluster {
	if id, err := readIdentity(config.FS, config.FS.PathJoin(config.Dir, dataDir)); err == nil {
		return id.Roster
	}
	if config.Latest != nil {
		ctx, cancel := context.WithTimeout(context.Background(), othersStartWithin)
		defer cancel()
		if latest, err := config.Latest(ctx); err == nil {
			return latest
		}
	}
	return rosterOfContacts(config)
}

// rosterOfContacts is for a cold start, in which the timeline waits for this very member. A contact
// may be behind, so its roster counts only if it has a seat for this member.
func rosterOfContacts(config Config) *pb.Cluster {
	ids := make([]*pb.MetaIdentity, len(config.Contacts))
	var calls sync.WaitGroup
	for i, address := range config.Contacts {
		calls.Go(func() {
			ids[i] = askIdentity(context.Background(), config.Node, config.Founding, address).GetIdentity()
		})
	}
	calls.Wait()
	best := config.Founding
	for _, id := range ids {
		theirs := id.GetRoster()
		if theirs.GetVersion() > best.GetVersion() && roster.Check(theirs) == nil && roster.Tenure(theirs, config.Self) != 0 {
			best = theirs
		}
	}
	return best
}
