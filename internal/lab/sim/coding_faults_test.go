package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// TestCoding is TestFaults with all data being coded after a second. In some seeds
// stores are also drained and removed, or stay away until they are replaced.
func TestCoding(t *testing.T) {
	forSeeds(t, 2, func(t *trial) error {
		f := newFarm(t, func(f *farm, options *Options) {
			options.Stores, options.CodeAfter = pick(f.random, 6, 6, 7, 10), time.Second
			f.reshelving, f.rebooting = !f.gentle && f.random.IntN(3) == 0, !f.gentle && f.random.IntN(8) == 0
		})
		return f.runPhases(f.build, f.work, f.loseParity, f.judge, f.fsck, f.demolish)
	})
}

// loseParity wipes as many stores as a stripe can spare, once everything is coded.
func (f *farm) loseParity(ctx context.Context) error {
	time.Sleep(time.Second)
	if err := f.awaitTidy(ctx, drainLimit); err != nil {
		return err
	}
	status, err := f.status(ctx)
	if err != nil {
		return err
	}
	f.count("stripes at the end", int(status.Erasure.Stripes))
	spare := status.Erasure.ParityPieces
	if status.Erasure.SharedBytes > 0 {
		spare = placement.Replicas - 1
	}
	wipeAll(f.Stores[f.random.IntN(len(f.Stores)-spare):][:spare]...)
	return nil
}

func noticesIn(call simnet.Call) *pb.Notices {
	notices := &pb.Notices{}
	if call.Request.Method == wire.Notify.ID {
		_ = proto.Unmarshal(call.Request.Message, notices) // They are then empty.
	}
	return notices
}

func isPiece(v *pb.Version) bool { return placement.IsColumn(v.GetGroup()) }

// codingSteps tells the steps of making a stripe by their calls, in order.
var codingSteps = []struct {
	name string
	is   func(simnet.Call) bool
}{
	{"encoding", func(call simnet.Call) bool { return call.Request.Method == wire.Encode.ID }},
	{"staging", func(call simnet.Call) bool { return call.Request.Method == wire.PutCopy.ID }},
	{"reading back", func(call simnet.Call) bool {
		read := &pb.ReadRequest{}
		return call.Request.Method == wire.Read.ID && proto.Unmarshal(call.Request.Message, read) == nil && isPiece(read.Version) && placement.HomeOf(read.Version) == 0
	}},
	{"sealed", func(call simnet.Call) bool { return slices.ContainsFunc(noticesIn(call).Keep, isPiece) }},
	{"releasing", func(call simnet.Call) bool { return len(noticesIn(call).Release) > 0 }},
}

// blackOutAt cuts the power of every server at the second call of some kind, and returns when all are started again.
func (s *coldStore) blackOutAt(is func(simnet.Call) bool, begin func()) {
	var calls atomic.Int64
	struck := make(chan struct{})
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if is(call) && calls.Add(1) == 2 {
			close(struck)
		}
		return simnet.Fate{}
	})
	begin()
	select {
	case <-struck:
	case <-s.ctx.Done():
		s.t.Fatal("the step was never reached")
	}
	for _, server := range s.Servers() {
		server.CutPower(1)
	}
	for _, server := range s.Servers() {
		server.Start()
	}
}

func (s *coldStore) beginCoding() {
	_, err := admin.EnableErasure(s.ctx, s.Net.Node("operator"), Names(s.Metas), time.Second)
	s.must(err)
}

func TestPowerFailsAtEachStepOfCoding(t *testing.T) {
	t.Parallel()
	for _, step := range codingSteps {
		t.Run(step.name, func(t *testing.T) {
			withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
				s.fill("/a", 30, 1000, 9000)
				s.blackOutAt(step.is, s.beginCoding)
				s.checkRatio(s.atRest(), 1.66, 1.8)
				s.blackOutAt(step.is, s.deleteHalf)
				s.checkRatio(s.atRest(), 1.66, 2)
				wipeAll(s.Stores[2], s.Stores[4])
				s.checkWhole()
			})
		})
	}
}

// While a new stripe cannot be finished, the old one must stay whole, with its dead pieces.
func TestAStripeStaysWholeUntilItsSuccessorIsSealed(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 30, 1000, 9000)
		s.code()
		var spoilt atomic.Int64
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			// It gets no piece at all, since spare pieces would make up for a loss.
			if call.Request.Method == wire.Encode.ID {
				spoilt.Add(1)
				return simnet.Fate{Message: []byte{}}
			}
			return simnet.Fate{}
		})
		s.deleteHalf()
		if time.Sleep(15 * time.Second); spoilt.Load() == 0 {
			s.t.Fatal("no stripe was begun")
		}
		wipeAll(s.Stores[0], s.Stores[1])
		s.checkFiles()
		s.Net.SetHook(nil)
		s.checkWhole()
	})
}

func TestLateAndRepeatedCallsHarmNoStripe(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		var mu sync.Mutex
		var calls []simnet.Call
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if slices.Contains([]uint16{wire.Notify.ID, wire.Encode.ID, wire.PutCopy.ID}, call.Request.Method) {
				mu.Lock()
				defer mu.Unlock()
				calls = append(calls, call)
			}
			return simnet.Fate{}
		})
		s.fill("/a", 60, 1000, 9000)
		s.code()
		for range 2 {
			s.deleteHalf()
			s.atRest()
		}
		s.Net.SetHook(nil)
		for _, call := range calls {
			_, _ = s.Net.Replay(s.ctx, call) // A refusal is as good.
		}
		if s.checkWhole(); s.atRest().Repaired > 0 {
			s.t.Errorf("%d pieces had to be repaired, though nothing failed", s.atRest().Repaired)
		}
	})
}

// The stores ask about their pieces before the shard has heard that the stripe is ready.
func TestPiecesWaitForALateSeal(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 3, 5000, 5000)
		reply := make(chan struct{})
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method == wire.Encode.ID {
				return simnet.Fate{HoldReply: reply}
			}
			return simnet.Fate{}
		})
		s.beginCoding()
		time.Sleep(10 * time.Second)
		if report, err := s.status(s.ctx); err != nil || report.StoredBytes != (9+5)*5000+2*descriptionBytes(3) {
			s.t.Errorf("the stores do not hold nine copies and five pieces: %v", err)
		}
		close(reply)
		if s.checkWhole(); s.atRest().Erasure.Stripes != 1 {
			s.t.Error("the stripe was not sealed")
		}
	})
}

// Stores that acknowledged their pieces lose them before the shard hears of that.
func TestAStripeIsNotSealedIfItsStoresHaveRestarted(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 1, 5000, 5000)
		var others []*Server // At least three of them get a piece.
		for _, store := range s.atRest().Stores {
			if store.StoredBytes == 0 {
				others = append(others, s.Stores[slices.Index(Names(s.Stores), strings.TrimSuffix(store.Address, ":7200"))])
			}
		}
		reply, pieces := make(chan struct{}), make(chan string, 100)
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			request := &pb.EncodeRequest{}
			if call.Request.Method != wire.Encode.ID || proto.Unmarshal(call.Request.Message, request) != nil {
				return simnet.Fate{}
			} else if !s.liesWithin(request.Stripe, others) {
				return simnet.Fate{Message: []byte{}}
			}
			pieces <- call.To
			return simnet.Fate{HoldReply: reply}
		})
		s.beginCoding()
		<-pieces
		time.Sleep(100 * time.Millisecond)
		s.Net.SetHook(nil)
		wipeAll(others...)
		time.Sleep(2 * time.Second)
		close(reply)
		time.Sleep(10 * time.Second)
		s.checkFiles()
		s.checkWhole()
	})
}

// liesWithin reports whether all pieces of a stripe that is about to be made would be at some stores.
func (s *coldStore) liesWithin(stripe *pb.Stripe, stores []*Server) bool {
	timeline, _ := wire.TimelineStatus.Ask(s.ctx, s.Router, 0, &pb.Empty{})
	cluster := new(placement.Map).With(timeline.GetMap())
	stripe.ParityChecksums = make([]uint64, stripe.ParityColumns)
	for _, piece := range placement.Pieces(stripe) {
		if !slices.Contains(Names(stores), cluster.Store(cluster.Group(piece.Group).Members[0]).Domain) {
			return false
		}
	}
	return true
}

// The parity is damaged together with its checksums, as if the store that made it had bad memory.
func TestNoCopyGoesForParityThatDoesNotDecode(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 6, 5000, 5000)
		var spoilt atomic.Int64
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			put := &pb.PutCopyRequest{}
			if call.Request.Method != wire.PutCopy.ID || proto.Unmarshal(call.Request.Message, put) != nil || placement.HomeOf(put.Version) != 0 || placement.IsDescription(put.Version) {
				return simnet.Fate{}
			}
			spoilt.Add(1)
			call.Request.Bulk[0][4000] ^= 1
			put.Checksums = wire.Checksums(call.Request.Bulk...)
			message, _ := proto.Marshal(put)
			return simnet.Fate{Message: message}
		})
		s.beginCoding()
		time.Sleep(10 * time.Second)
		report, err := s.status(s.ctx)
		if s.must(err); spoilt.Load() == 0 || report.Erasure.Stripes > 0 || report.CodingBacklog != 30000 {
			s.t.Errorf("after %d spoilt pieces there are %d stripes, and a backlog of %d", spoilt.Load(), report.Erasure.Stripes, report.CodingBacklog)
		}
		s.Net.SetHook(nil)
		s.checkWhole()
	})
}

// The metas go back to before coding was enabled, or to before the survivors of a deletion moved to new stripes.
func TestARecoveryThatForgetsStripesLosesNoData(t *testing.T) {
	t.Parallel()
	for _, recoded := range []bool{false, true} {
		withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
			s.forgetStripes(recoded, func() {})
			s.must(s.acceptRecovery(s.ctx))
			s.checkFiles()
			// The deleted files are back, without their data.
			for i := range 30 {
				if name := fmt.Sprintf("/a/%03d", i); s.files[name] == nil {
					s.must(s.writer.FS().Unlink(s.ctx, name))
				}
			}
			s.checkWhole()
			wipeAll(s.Stores[0], s.Stores[1])
			s.checkWhole()
		})
	}
}

// descriptionBytes is the length of each of the two descriptions of a stripe with two pieces of parity.
func descriptionBytes(entries uint64) uint64 { return 36 + 64*entries }

func TestBackupsKeepTheCopiesAndTheStripesThatTheyKnow(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.fill("/coded", 20, 1000, 1000)
		s.code()
		s.must(s.EnableCoding(s.ctx, time.Hour))
		s.fill("/copied", 20, 100, 100)
		vault, atCut := simdisk.New(DiskCapacity), maps.Clone(s.files)
		_, err := s.createBackup(s.ctx, vault, "/vault", 1)
		s.must(err)
		s.fill("/later", 20, 10, 10)
		if report := s.code(); report.BackupBytes != 3*2000 || report.StoredBytes != 22200*3/2+3*2000+15*2*descriptionBytes(4) {
			s.t.Errorf("%d bytes are stored, %d of them for the backup", report.StoredBytes, report.BackupBytes)
		}
		s.deleteHalf()
		s.atRest()
		for _, dir := range []string{"/coded", "/copied", "/later"} {
			s.must(s.writer.FS().RemoveAll(s.ctx, dir))
		}
		if report := s.atRest(); report.BackupBytes != 20000*3/2+3*2000+5*2*descriptionBytes(4) || report.StoredBytes != report.BackupBytes {
			s.t.Errorf("%d bytes are stored, %d of them for the backup, with no file left", report.StoredBytes, report.BackupBytes)
		}
		wipeAll(s.Stores[0], s.Stores[1]) // What only the backup needs is repaired too.
		s.atRest()
		s.must(s.fsckIsClean(s.ctx))

		s.destroyMetas()
		s.must(s.restoreBackup(s.ctx, vault, "/vault"))
		wipeAll(s.Stores[2], s.Stores[3])
		s.files = atCut
		s.must(errors.Join(s.awaitRestored(s.ctx), s.acceptRecovery(s.ctx), s.expireBackups(s.ctx)))
		s.checkWhole()
	})
}

func TestExpiringABackupFreesItsStripes(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 6, 1000, 1000)
		s.code()
		_, err := s.createBackup(s.ctx, simdisk.New(DiskCapacity), "/vault", 1)
		s.must(errors.Join(err, s.writer.FS().RemoveAll(s.ctx, "/a")))
		kept := s.atRest().StoredBytes
		s.must(s.expireBackups(s.ctx))
		if left := s.atRest().StoredBytes; kept != 10000+2*2*descriptionBytes(3) || left != 0 {
			s.t.Errorf("the backup has kept %d bytes, and left %d", kept, left)
		}
	})
}
