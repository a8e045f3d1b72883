package sim

import (
	"errors"
	"fmt"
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
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// forgetStripes codes some files, and puts the metas back to before that. With recoded, they
// go back to before the survivors of a deletion moved to new stripes.
func (s *coldStore) forgetStripes(recoded bool, meanwhile func()) {
	if s.fill("/a", 30, 1000, 9000); recoded {
		s.code()
	}
	s.atRest()
	old := s.backUp(0)
	if recoded {
		s.deleteHalf()
	}
	s.code()
	meanwhile()
	s.must(old.restore(s.ctx))
	_, err := s.awaitRecovery(s.ctx)
	s.must(err)
}

func (s *coldStore) refuseCopies() { s.refuseCopiesAnd() }

// refuseCopiesAnd lets no store give another a copy or a piece, and makes some other methods fail too.
func (s *coldStore) refuseCopiesAnd(methods ...uint16) {
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.Request.Method == wire.PutCopy.ID || slices.Contains(methods, call.Request.Method) {
			return simnet.Fate{Message: []byte{}}
		}
		return simnet.Fate{}
	})
}

func (s *coldStore) lostFiles() (paths []string) {
	report, err := admin.Fsck(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.FsckOptions{Patience: time.Second})
	s.must(err)
	for _, file := range report.LostFiles {
		paths = append(paths, file.Path)
	}
	return paths
}

func TestAcceptingARecoveryWaitsUntilForgottenStripesAreReplaced(t *testing.T) {
	t.Parallel()
	for _, recoded := range []bool{false, true} {
		t.Run(fmt.Sprint("recoded=", recoded), func(t *testing.T) {
			withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
				s.forgetStripes(recoded, s.refuseCopies)
				defer time.AfterFunc(10*time.Second, func() { s.Net.SetHook(nil) }).Stop()
				s.must(s.acceptRecovery(s.ctx))
				wipeAll(s.Stores[0], s.Stores[1])
				s.checkFiles()
			})
		})
	}
}

func TestOperatorsAreToldOfPiecesThatAreTheOnlyCopies(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.forgetStripes(false, s.refuseCopies)
		if err := s.acceptRecovery(s.ctx); !strings.Contains(fmt.Sprint(err), "only copies") {
			s.t.Errorf("accepting the recovery gives %v, though no piece can be copied", err)
		}
		report, err := s.status(s.ctx)
		if s.must(err); !strings.Contains(fmt.Sprint(report.Problems), "only copies") {
			s.t.Errorf("the problems are %q", report.Problems)
		}
		defer time.AfterFunc(20*time.Second, func() { s.Net.SetHook(nil) }).Stop()
		if lost := s.lostFiles(); len(lost) > 0 {
			s.t.Errorf("fsck calls %q lost, though their pieces were on their way", lost)
		}
	})
}

func TestSurvivorsOfForgottenStripesGetParityBeforeTheRecoveryIsAccepted(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.forgetStripes(true, func() {})
		for pair := range slices.Chunk(s.Stores[:4], 2) {
			time.Sleep(20 * time.Second)
			wipeAll(pair...)
		}
		s.checkFiles()
	})
}

func TestSurvivorsOfBrokenStripesGetParityWithoutAnOperator(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 40, 1000, 9000)
		s.code()
		wipeAll(s.sharersOfAStripe(s.Stores[0], s.Stores[1], s.Stores[2], s.Stores[5])...)
		lost := s.unreadable()
		wipeAll(s.Stores[3:5]...)
		if still := s.unreadable(); len(lost) == 0 || !slices.Equal(lost, still) || !slices.Equal(lost, s.lostFiles()) {
			s.t.Errorf("%q were lost, and after two more failures %q give EIO", lost, still)
		}
	})
}

// forgetStripesAndWipe loses some stores while the metas are away.
func (s *coldStore) forgetStripesAndWipe(recoded bool, stores ...*Server) {
	s.fill("/kept", 60, 1000, 2000)
	s.forgetStripes(recoded, func() { s.wipeWhileMetasAreAway(stores...) })
}

func (s *coldStore) wipeWhileMetasAreAway(stores ...*Server) {
	for _, meta := range s.Metas {
		meta.Kill()
	}
	wipeAll(stores...)
}

func TestParityMakesUpForALostStoreThoughARecoveryForgetsItsStripes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		recoded, backedUp bool
		lost              int
	}{{false, false, 1}, {false, true, 1}, {false, false, 2}, {true, false, 2}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
				if c.backedUp {
					s.fill("/backed-up", 60, 1000, 2000)
					_, err := s.createBackup(s.ctx, simdisk.New(DiskCapacity), "/vault", 1)
					s.must(err)
				}
				s.forgetStripesAndWipe(c.recoded, s.Stores[:c.lost]...)
				s.checkFiles()
				s.must(s.acceptRecovery(s.ctx))
				wipeAll(s.Stores[2], s.Stores[3])
				s.checkFiles()
			})
		})
	}
}

func TestFsckNamesWhatForgottenStripesHaveTooLittleParityFor(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.forgetStripesAndWipe(false, s.Stores[:3]...)
		s.must(s.acceptRecovery(s.ctx))
		if lost, named := s.unreadable(), s.lostFiles(); len(lost) == 0 || !slices.Equal(lost, named) {
			s.t.Errorf("%q give EIO, and fsck names %q", lost, named)
		}
	})
}

// The encoders make stripes as the last release did. The descriptions that those get later must outlast a repair too.
func TestStripesOfAnEarlierReleaseGetDescriptions(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			request := &pb.EncodeRequest{}
			if call.Request.Method != wire.Encode.ID || proto.Unmarshal(call.Request.Message, request) != nil {
				return simnet.Fate{}
			}
			request.Stripe.Described = false
			message, _ := proto.Marshal(request)
			return simnet.Fate{Message: message}
		})
		s.forgetStripes(false, func() {
			time.Sleep(10 * time.Second)
			wipeAll(s.Stores[2], s.Stores[3])
			s.checkWhole()
			for _, meta := range s.Metas {
				meta.Kill()
			}
			wipeAll(s.Stores[0], s.Stores[1])
		})
		s.checkFiles()
	})
}

// findHolderOfData returns a function that gives the store which has since been sent the fewest pieces of data, but some.
// A store that is taken by its number may have only parity, or no column at all.
func (s *coldStore) findHolderOfData() func() *Server {
	sent := make([]atomic.Int64, len(s.Stores))
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		put := &pb.PutCopyRequest{}
		if call.Request.Method == wire.PutCopy.ID && proto.Unmarshal(call.Request.Message, put) == nil && isPiece(put.Version) && placement.HomeOf(put.Version) != 0 {
			sent[slices.Index(Names(s.Stores), call.To)].Add(1)
		}
		return simnet.Fate{}
	})
	return func() *Server {
		fewest := -1
		for i := range sent {
			if count := sent[i].Load(); count > 0 && (fewest < 0 || count < sent[fewest].Load()) {
				fewest = i
			}
		}
		if fewest < 0 {
			s.t.Fatal("no piece of data was sent")
		}
		return s.Stores[fewest]
	}
}

func TestARecoveryIsNotAcceptedWhileItsParityIsNeeded(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		holder := s.findHolderOfData()
		s.forgetStripes(false, func() {
			s.refuseCopiesAnd(wire.Inventory.ID) // Without those lists, no store rebuilds a piece for itself either.
			s.wipeWhileMetasAreAway(holder())
		})
		if err := s.acceptRecovery(s.ctx); !strings.Contains(fmt.Sprint(err), "not accepted") {
			s.t.Errorf("accepting the recovery gives %v, though nothing that is decoded can be stored", err)
		}
		s.Net.SetHook(nil)
		s.must(s.acceptRecovery(s.ctx))
		s.checkWhole()
	})
}

// Each case keeps the stores from learning that a piece is gone and needed.
func TestARecoveryIsNotAcceptedBeforeItsParityIsKnownToBeSpare(t *testing.T) {
	t.Parallel()
	judges := func(call simnet.Call, about func(*pb.Version) bool) bool {
		request := &pb.JudgeRequest{}
		return call.Request.Method == wire.Judge.ID && proto.Unmarshal(call.Request.Message, request) == nil && slices.ContainsFunc(request.Versions, about)
	}
	// A shard's first verdict on a stripe that it has forgotten is that it may yet be sealed.
	var judged sync.Map
	isJudgedAgain := func(version *pb.Version) bool {
		_, again := judged.LoadOrStore(version.String(), nil)
		return again && placement.IsDescription(version)
	}
	for name, fails := range map[string]func(simnet.Call) bool{
		"second verdict": func(call simnet.Call) bool { return judges(call, isJudgedAgain) },
		"description":    func(call simnet.Call) bool { return judges(call, placement.IsDescription) },
		"contents": func(call simnet.Call) bool {
			return judges(call, func(version *pb.Version) bool { return isPiece(version) && !placement.IsDescription(version) }) &&
				!judges(call, placement.IsDescription)
		},
		"holders": func(call simnet.Call) bool { return call.Request.Method == wire.Measure.ID },
	} {
		t.Run(name, func(t *testing.T) {
			withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
				holder := s.findHolderOfData()
				s.forgetStripes(false, func() {
					s.Net.SetHook(func(call simnet.Call) simnet.Fate {
						// Without copies and lists, no store rebuilds a piece for itself either.
						if fails(call) || call.Request.Method == wire.PutCopy.ID || call.Request.Method == wire.Inventory.ID {
							return simnet.Fate{Message: []byte{0xff}}
						}
						return simnet.Fate{}
					})
					s.wipeWhileMetasAreAway(holder())
				})
				if err := s.acceptRecovery(s.ctx); !strings.Contains(fmt.Sprint(err), "yet to be decoded") {
					s.t.Errorf("accepting the recovery gives %v", err)
				}
				s.Net.SetHook(nil)
				s.must(s.acceptRecovery(s.ctx))
				s.checkWhole()
			})
		})
	}
}

// The stores drop the parity while they still cannot make copies, so only the rebuilt pieces have that data.
func TestPiecesThatWereRebuiltFromDescriptionsNeedNoParity(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.forgetStripes(false, func() {
			s.refuseCopies()
			s.wipeWhileMetasAreAway(s.Stores[0])
		})
		if err := s.acceptRecovery(s.ctx); !strings.Contains(fmt.Sprint(err), "only copies") {
			s.t.Errorf("accepting the recovery gives %v, though no piece can be copied", err)
		}
		time.Sleep(time.Minute)
		s.Net.SetHook(nil)
		s.checkWhole()
	})
}

func TestDeadStoresCanBeRemovedThoughTooFewDomainsAreLeft(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 8, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 20, 1000, 9000)
		s.code()
		s.Stores[0].Kill()
		s.Stores[1].Kill()
		time.Sleep(20 * time.Second)
		for _, dead := range s.Stores[:2] {
			leaver, err := s.selectStore(s.ctx, dead)
			s.must(errors.Join(err, leaver.Drain(s.ctx, func(int) {}), leaver.Remove(s.ctx)))
		}
		s.beginCoding()
		if width := s.atRest().Erasure.Width().String(); width != "3+2" {
			s.t.Errorf("with six domains left, the width is %s", width)
		}
		wipeAll(s.Stores[2], s.Stores[3])
		s.checkFiles()
	})
}

func TestARecoveryIsNotAcceptedWhileStoresThatAreOutHaveItsPieces(t *testing.T) {
	t.Parallel()
	for _, back := range []bool{true, false} {
		withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
			s.fill("/kept", 60, 1000, 2000)
			s.atRest()
			old := s.backUp(0)
			s.code()
			stopAll(slices.Concat(s.Metas, s.Stores[5:]))
			wipeAll(s.Stores[0])
			s.must(old.restore(s.ctx))
			time.Sleep(2 * time.Minute)
			if err := s.acceptRecovery(s.ctx); !strings.Contains(fmt.Sprint(err), "not accepted") {
				s.t.Fatalf("accepting the recovery gives %v", err)
			}
			if back {
				s.Stores[5].Start()
				s.Stores[6].Start()
			} else {
				s.giveUp()
				s.removeLast(2)
			}
			if s.must(s.acceptRecovery(s.ctx)); back {
				s.checkFiles()
			}
		})
	}
}

// A recovery can forget stores too, and accept-recovery cannot wait for those. So the second case goes past its refusal.
func TestAForgottenStripeWhoseParityIsDownLosesNothing(t *testing.T) {
	t.Parallel()
	for _, accepted := range []bool{false, true} {
		withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
			s.fill("/a", 3, 5000, 5001)
			s.atRest()
			old := s.backUp(0)
			s.code()
			time.Sleep(time.Minute)
			holding := map[uint64][]*Server{} // Parity comes with a description.
			for _, store := range s.atRest().Stores {
				i := slices.Index(Names(s.Stores), strings.TrimSuffix(store.Address, ":7200"))
				holding[store.Versions] = append(holding[store.Versions], s.Stores[i])
			}
			if len(holding[1]) != 3 || len(holding[2]) != 2 {
				s.t.Fatalf("the files are not in one stripe: %v", holding)
			}
			stopAll(slices.Concat(s.Metas, holding[2]))
			wipeAll(holding[1][0])
			s.must(old.restore(s.ctx))
			time.Sleep(2 * time.Minute)
			recovery, err := s.status(s.ctx)
			if s.must(err); accepted {
				_, err = wire.AcceptRecovery.Ask(s.ctx, s.Router, realm.Timeline, &pb.AcceptRecoveryRequest{Era: recovery.Recovery.Era})
				s.must(err)
				for _, store := range holding[1][1:] { // That empties its trash, which would otherwise take a week.
					time.Sleep(time.Minute)
					wipeAll(store)
				}
			} else if err := s.acceptRecovery(s.ctx); !strings.Contains(fmt.Sprint(err), "not accepted") {
				s.t.Errorf("accepting the recovery gives %v", err)
			}
			for _, store := range holding[2] {
				store.Start()
			}
			time.Sleep(30 * time.Second)
			s.must(s.acceptRecovery(s.ctx))
			s.checkFiles()
		})
	}
}
