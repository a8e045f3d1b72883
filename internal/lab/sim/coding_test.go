package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// coldStore is a cluster, and what its files must hold.
type coldStore struct {
	*Cluster
	t       *testing.T
	ctx     context.Context
	writer  *client.Client
	files   map[string][]byte
	source  *rand.ChaCha8
	readers int
}

// withColdStore gives its clients credentials, so that the stores check their permits.
func withColdStore(t *testing.T, options Options, play func(*coldStore)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if options.Clients.Role = credential.Administrator; *verbose {
			options.Log = os.Stdout
		}
		s := &coldStore{Cluster: Start(t, options), t: t, ctx: ctx, files: map[string][]byte{}, source: rand.NewChaCha8([32]byte{})}
		s.writer = s.Connect("writer")
		play(s)
	})
}

func (s *coldStore) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *coldStore) noise(size int) []byte {
	data := make([]byte, size)
	_, _ = s.source.Read(data)
	return data
}

// fill makes files of sizes between two bounds.
func (s *coldStore) fill(dir string, count, least, most int) {
	s.must(s.writer.FS().MkdirAll(s.ctx, dir, 0o755))
	for i := range count {
		name := fmt.Sprintf("%s/%03d", dir, i)
		s.files[name] = s.noise(least + rand.New(s.source).IntN(most-least+1))
		s.must(s.writer.FS().WriteFile(s.ctx, name, s.files[name]))
	}
}

func (s *coldStore) patch(name string, offset, size int) {
	file, err := s.writer.FS().Open(s.ctx, name, os.O_WRONLY, 0)
	s.must(err)
	s.files[name] = bytes.Clone(s.files[name])
	_, err = file.WriteAt(s.ctx, s.files[name][offset:][:copy(s.files[name][offset:], s.noise(size))], int64(offset))
	s.must(errors.Join(err, file.Close(s.ctx)))
}

func (s *coldStore) liveNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.files)), func(name string) bool { return strings.Contains(name, ".snap") })
}

func (s *coldStore) deleteHalf() {
	for _, name := range s.liveNames() {
		if s.source.Uint64()%2 == 0 {
			delete(s.files, name)
			s.must(s.writer.FS().Unlink(s.ctx, name))
		}
	}
}

func (s *coldStore) snapshot(name string) client.Snapshot {
	taken, err := s.writer.CreateSnapshot(s.ctx, client.Root, name, client.SnapshotOptions{})
	s.must(err)
	for _, file := range s.liveNames() {
		s.files[path.Join("/.snap", name, file)] = s.files[file]
	}
	return taken
}

// code returns once everything is coded.
func (s *coldStore) code() *admin.Report {
	s.t.Helper()
	s.must(s.EnableCoding(s.ctx, time.Second))
	time.Sleep(time.Second)
	return s.atRest()
}

// atRest returns the first report that shows nothing left to do, as a script would take it.
func (s *coldStore) atRest() (report *admin.Report) {
	s.t.Helper()
	s.must(Await(s.ctx, func(ctx context.Context) (err error) {
		if report, err = s.status(ctx); err == nil && (!report.Healthy || report.CodingBacklog+report.TrimBacklog > 0) {
			err = fmt.Errorf("%d bytes are to be coded, %d records to be trimmed, and the problems are %q", report.CodingBacklog, report.TrimBacklog, report.Problems)
		}
		return err
	}))
	return report
}

func (s *coldStore) checkRatio(report *admin.Report, least, most float64) {
	s.t.Helper()
	var size int
	for _, name := range s.liveNames() {
		size += len(s.files[name])
	}
	e := report.Erasure // The descriptions are counted as if all stripes were full.
	full := &pb.Stripe{Entries: make([]*pb.Stripe_Entry, e.DataPieces), ParityColumns: uint32(e.ParityPieces)}
	descriptions := float64(e.Stripes) * float64(e.ParityPieces) * float64(placement.DescriptionLength(full))
	if ratio := float64(report.StoredBytes) / float64(size); ratio < least || (float64(report.StoredBytes)-descriptions)/float64(size) > most {
		s.t.Fatalf("each byte takes %.3f, and not %.2f to %.2f: %+v", ratio, least, most, report.Erasure)
	}
}

// unreadable reads every file with a new client, and returns those that give EIO. Any other bytes or error fail the test.
func (s *coldStore) unreadable() []string {
	s.t.Helper()
	s.readers++
	reader, names := s.Connect(fmt.Sprint("reader", s.readers)), slices.Sorted(maps.Keys(s.files))
	var reads errgroup.Group
	for i, name := range names {
		reads.Go(func() error {
			switch data, err := reader.FS().ReadFile(s.ctx, name); {
			case errors.Is(err, syscall.EIO):
			case err != nil || !bytes.Equal(data, s.files[name]):
				return errors.Join(fmt.Errorf("%s does not read as it was written", name), err)
			default:
				names[i] = ""
			}
			return nil
		})
	}
	s.must(errors.Join(reads.Wait(), reader.Close(s.ctx)))
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

func (s *coldStore) checkFiles() {
	if s.t.Helper(); len(s.files) == 0 {
		s.t.Fatal("there is nothing to read")
	} else if lost := s.unreadable(); len(lost) > 0 {
		s.t.Fatalf("%q give EIO", lost)
	}
}

func (s *coldStore) checkWhole() {
	s.t.Helper()
	s.atRest()
	s.checkFiles()
	s.must(Await(s.ctx, s.Tidy))
	s.must(s.fsckIsClean(s.ctx))
}

// countReads counts the calls for bytes that nodes with a prefix make from now on.
func (s *coldStore) countReads(prefix string) *atomic.Int64 {
	var count atomic.Int64
	s.Net.SetHook(func(call simnet.Call) simnet.Fate {
		if call.Request.Method == wire.Read.ID && strings.HasPrefix(call.From, prefix) {
			count.Add(1)
		}
		return simnet.Fate{}
	})
	return &count
}

func wipeAll(servers ...*Server) {
	for _, server := range servers {
		server.SwapDisk(simdisk.New(DiskCapacity))
	}
	for _, server := range servers {
		server.Start()
	}
}

// sharersOfAStripe returns all but one of the stores, such that some stripe has a piece on each. It leaves out the last if it can.
// Each stripe misses a random store, so stores that are taken by their numbers may share none.
func (s *coldStore) sharersOfAStripe(stores ...*Server) []*Server {
	s.t.Helper()
	timeline, err := wire.TimelineStatus.Ask(s.ctx, s.Router, realm.Timeline, &pb.Empty{})
	s.must(err)
	columns, holders := slices.Concat(new(placement.Map).With(timeline.Map).Sets...), map[uint64][]*Server{}
	for _, store := range stores {
		pieces, err := s.inventory(s.ctx, &pb.Store{Address: store.Name + ":7200"}, columns)
		s.must(err)
		for piece := range pieces {
			stripe := piece.Digest.High & placement.MaxStripe
			holders[stripe] = append(holders[stripe], store)
		}
	}
	for i := range slices.Backward(stores) {
		rest := slices.Concat(stores[:i], stores[i+1:])
		for _, has := range holders {
			if !slices.ContainsFunc(rest, func(store *Server) bool { return !slices.Contains(has, store) }) {
				return rest
			}
		}
	}
	s.t.Fatalf("each stripe misses two of %q", Names(stores))
	return nil
}

func TestCodedDataTakesLittleRoomAndGivesItBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stores               int
		least, fresh, halved float64
	}{{14, 1.3, 1.35, 1.45}, {6, 1.66, 1.7, 1.85}} {
		withColdStore(t, Options{Stores: c.stores, Shards: 2}, func(s *coldStore) {
			s.fill("/a", 150, 1, 8000)
			s.fill("/b", 150, 1, 8000)
			s.checkRatio(s.atRest(), 3, 3)
			s.checkRatio(s.code(), c.least, c.fresh)
			s.deleteHalf()
			s.checkRatio(s.atRest(), c.least, c.halved)
			s.checkWhole()
			s.must(errors.Join(s.writer.FS().RemoveAll(s.ctx, "/a"), s.writer.FS().RemoveAll(s.ctx, "/b")))
			if report := s.atRest(); report.StoredBytes > 0 || report.Erasure.Stripes > 0 {
				s.t.Errorf("%d bytes are left in %d stripes", report.StoredBytes, report.Erasure.Stripes)
			}
		})
	}
}

func TestDataThatTricklesInEndsInFullStripes(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1, CodeAfter: time.Second}, func(s *coldStore) {
		for i := range 12 {
			s.fill(fmt.Sprint("/", i), 1, 5000, 5000)
			time.Sleep(time.Second)
		}
		s.checkRatio(s.atRest(), 1.5, 1.5)
		s.checkWhole()
	})
}

func TestOnlyColdDataIsCodedAndOnlyWhileEnabled(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1, CodeAfter: 20 * time.Second}, func(s *coldStore) {
		s.fill("/old", 3, 1000, 1000)
		time.Sleep(15 * time.Second)
		s.fill("/young", 3, 100, 100)
		s.checkRatio(s.atRest(), 3, 3)
		time.Sleep(5 * time.Second)
		if coded := s.atRest().Erasure.CodedBytes; coded != 3000 {
			s.t.Errorf("%d bytes are coded, of 3000 that are cold", coded)
		}
		_, err := admin.DisableErasure(s.ctx, s.Net.Node("operator"), Names(s.Metas))
		s.must(errors.Join(err, s.writer.FS().Unlink(s.ctx, "/old/000")))
		time.Sleep(20 * time.Second)
		if e := s.atRest().Erasure; e.CodedBytes != 2000 || e.DeadBytes != 0 {
			s.t.Errorf("once coding is off, and one coded file is deleted: %+v", e)
		}
	})
}

func TestACodedVersionIsReadWithOneCall(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 1, 3*realm.ObjectSize, 3*realm.ObjectSize)
		early := s.Connect("early")
		file, err := early.FS().Open(s.ctx, "/a/000", os.O_RDONLY, 0)
		s.must(err)
		reads := s.countReads("")
		s.checkFiles()
		before := reads.Load()
		s.code()
		reads = s.countReads("")
		if s.checkFiles(); reads.Load() != before {
			s.t.Errorf("three coded objects took %d calls, and their copies %d", reads.Load(), before)
		}
		// This client has a map without labels, until its first object has shown that.
		for _, offset := range []int{0, 100, 2 * realm.ObjectSize} {
			time.Sleep(2 * time.Second)
			data, reads := make([]byte, 100), s.countReads("")
			if _, err := file.ReadAt(s.ctx, data, int64(offset)); err != nil || !bytes.Equal(data, s.files["/a/000"][offset:][:100]) {
				s.t.Errorf("a file that was coded while it was open reads otherwise: %v", err)
			}
			if offset > 0 && reads.Load() > 1 {
				s.t.Errorf("it still takes %d calls at byte %d", reads.Load(), offset)
			}
		}
	})
}

func TestCodedDataSurvivesThreeOfFourteenStoresAndNotFour(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 14, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 60, 100, 9000)
		s.snapshot("before")
		s.patch("/a/007", 10, 50)
		s.code()
		s.Stores[0].Kill()
		s.Stores[5].CutPower(1)
		s.Net.Pause(s.Stores[9].Name)
		s.checkFiles()
		report, err := admin.Fsck(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.FsckOptions{Patience: time.Second})
		if s.must(err); report.Clean || report.Lost > 0 {
			s.t.Errorf("with three stores away, fsck finds %d versions lost, and %q", report.Lost, report.Problems)
		}

		s.Net.Resume(s.Stores[9].Name)
		reads := s.countReads("store")
		wipeAll(s.Stores[0], s.Stores[5], s.Stores[9])
		if repaired := int64(s.atRest().Repaired); repaired == 0 || reads.Load() > 12*repaired {
			s.t.Errorf("%d pieces were rebuilt with %d reads", repaired, reads.Load())
		}
		s.checkWhole()

		wipeAll(s.sharersOfAStripe(s.Stores[1:6]...)...)
		lost := s.unreadable()
		report, err = admin.Fsck(s.ctx, s.Net.Node("operator"), Names(s.Metas), admin.FsckOptions{Patience: time.Second})
		s.must(err)
		var named []string
		for _, file := range report.LostFiles {
			named = append(named, file.Path)
		}
		if len(lost) == 0 || !slices.Equal(lost, named) {
			s.t.Fatalf("%q give EIO, and fsck names %q", lost, named)
		}

		// Once those are given up, the rest of their stripes gets new parity.
		s.must(admin.GiveUp(s.ctx, s.Net.Node("operator"), Names(s.Metas), report))
		s.atRest()
		s.must(s.fsckIsClean(s.ctx))
		for _, store := range s.Stores[6:9] {
			store.Kill()
		}
		if still := s.unreadable(); !slices.Equal(lost, still) {
			s.t.Errorf("%q were given up, and after three more failures %q give EIO", lost, still)
		}
	})
}

func TestReadsWaitForStoresThatMayHaveTheMissingPieces(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 20, 100, 9000)
		s.code()
		s.Stores[0].Kill()
		wipeAll(s.Stores[1], s.Stores[2])
		defer time.AfterFunc(wire.GoneAfter+15*time.Second, s.Stores[0].Start).Stop()
		s.checkFiles()
		s.checkWhole()
	})
}

func TestColumnsOfDeadAndDrainedStoresMoveElsewhere(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 7, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 40, 100, 9000)
		s.code()
		s.Stores[0].Kill()
		time.Sleep(80 * time.Second)
		wipeAll(s.Stores[1], s.Stores[2]) // That makes three, so the first must have been replaced.
		s.checkFiles()
		s.Stores[0].Start()
		s.checkWhole()

		leaver, err := s.selectStore(s.ctx, s.Stores[3])
		s.must(errors.Join(err, leaver.Drain(s.ctx, func(int) {})))
		s.checkWhole()
		last, err := s.selectStore(s.ctx, s.Stores[4])
		if s.must(err); !strings.Contains(fmt.Sprint(last.Drain(s.ctx, func(int) {})), "the 4+2 code needs 6") {
			s.t.Error("a drain that leaves too few failure domains was not refused for that")
		}
		if width := s.code().Erasure.Width().String(); width != "3+2" {
			s.t.Errorf("with six domains left, the width is %s", width)
		}
		s.must(last.Drain(s.ctx, func(int) {}))
		wipeAll(s.Stores[1:5]...)
		s.checkWhole()
	})
}

func TestRottenPiecesAreRebuilt(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 30, 100_000, 100_000)
		s.code()
		for range 30 {
			s.Stores[0].Corrupt("segments")
			s.Stores[1].Corrupt("segments")
		}
		time.Sleep(time.Minute)
		if report := s.atRest(); report.Damaged == 0 || report.Repaired == 0 {
			s.t.Errorf("the scrub has found %d damaged pieces, and %d were repaired", report.Damaged, report.Repaired)
		}
		wipeAll(s.Stores[2], s.Stores[3])
		s.checkWhole()
	})
}

func TestSnapshotsClonesAndRollbacksOfCodedData(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6}, func(s *coldStore) {
		s.fill("/a", 6, 3000, 9000)
		first, shot := s.snapshot("first"), client.Place{Dir: client.Root, Name: "a"}
		clone := func(to string) {
			s.must(s.writer.Clone(s.ctx, shot, first, client.Place{Dir: client.Root, Name: to}, client.RestoreOptions{}))
			for i := range 6 {
				s.files[fmt.Sprintf("/%s/%03d", to, i)] = s.files[fmt.Sprintf("/.snap/first/a/%03d", i)]
			}
		}
		clone("early")
		stored := s.code().StoredBytes
		clone("late")
		changes, err := s.writer.Diff(s.ctx, shot, first.Sequence, 0, client.DiffOptions{})
		if s.must(err); len(changes) > 0 || s.atRest().StoredBytes != stored {
			s.t.Errorf("coding shows as the changes %v, or a clone takes room", changes)
		}
		s.patch("/a/000", 100, 100)
		s.patch("/late/001", 0, 1)
		s.files["/a/002"] = s.files["/a/002"][:1000]
		s.must(s.writer.FS().Truncate(s.ctx, "/a/002", 1000))
		s.snapshot("second")
		s.checkFiles()
		s.code()

		_, err = s.writer.Rollback(s.ctx, shot, first, client.RestoreOptions{})
		s.must(errors.Join(err, s.writer.DeleteSnapshot(s.ctx, client.Root, "first")))
		s.files["/a/000"], s.files["/a/002"] = s.files["/early/000"], s.files["/early/002"]
		maps.DeleteFunc(s.files, func(name string, _ []byte) bool { return strings.HasPrefix(name, "/.snap/first") })
		s.deleteHalf()
		s.code()
		wipeAll(s.Stores[0], s.Stores[1])
		s.checkWhole()
	})
}

func TestSnapshotsOfAPatchedObjectStayInCopies(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1}, func(s *coldStore) {
		s.fill("/a", 1, 500_000, 500_000)
		for i := range 10 {
			s.snapshot(fmt.Sprint(i))
			s.patch("/a/000", 1000*i, 100)
		}
		before, after := s.atRest(), s.code()
		if after.StoredBytes != before.StoredBytes || after.Erasure.SharedBytes != 11*500_000 {
			s.t.Errorf("%d stored bytes have become %d: %+v", before.StoredBytes, after.StoredBytes, after.Erasure)
		}
		for i := range 10 {
			s.must(s.writer.DeleteSnapshot(s.ctx, client.Root, fmt.Sprint(i)))
		}
		if e := s.atRest().Erasure; e.CodedBytes != 500_000 || e.SharedBytes != 0 {
			s.t.Errorf("once the snapshots are gone: %+v", e)
		}
	})
}

func TestCodingAndDeletingMakeRoomOnAFullCluster(t *testing.T) {
	t.Parallel()
	small := func(k int) (string, int64) { return fmt.Sprint("store", k), 16 << 20 }
	withColdStore(t, Options{Stores: 6, Shards: 1, Place: small}, func(s *coldStore) {
		frame := s.noise(100_000)
		fillUp := func() int {
			for start := len(s.files); ; {
				name := fmt.Sprintf("/%04d", len(s.files))
				if err := s.writer.FS().WriteFile(s.ctx, name, frame); errors.Is(err, syscall.ENOSPC) {
					s.must(s.writer.FS().Unlink(s.ctx, name))
					return len(s.files) - start
				} else if s.must(err); len(s.files) > 1000 {
					s.t.Fatal("the cluster never fills")
				}
				s.files[name] = frame
			}
		}
		copied := fillUp()
		before, err := s.writer.StatFS(s.ctx)
		s.must(err)
		s.code()
		s.must(s.EnableCoding(s.ctx, time.Hour))
		time.Sleep(5 * time.Second)
		after, err := s.writer.StatFS(s.ctx)
		// The size grows by what has been saved, as room for three copies.
		if saved := uint64(copied * len(frame) * 4 / 9); err != nil || after.CapacityBytes < before.CapacityBytes+saved || after.CapacityBytes > before.CapacityBytes+saved*11/10 {
			s.t.Errorf("df shows %+v after %+v: %v", after, before, err)
		}
		if more := fillUp(); more < copied/4 {
			s.t.Errorf("%d files had filled the cluster, and coding them has made room for %d", copied, more)
		}
		// These are too few for a cluster that has room to code their stripes again.
		for i := 0; i < copied; i += 30 {
			delete(s.files, fmt.Sprintf("/%04d", i))
			s.must(s.writer.FS().Unlink(s.ctx, fmt.Sprintf("/%04d", i)))
		}
		s.must(Await(s.ctx, func(ctx context.Context) error {
			report, err := s.status(ctx)
			if err == nil && (report.Erasure.DeadBytes > 0 || report.Erasure.CodedBytes >= uint64(copied*len(frame))) {
				err = fmt.Errorf("the room has not been freed: %+v", report.Erasure)
			}
			return err
		}))
		s.checkFiles()
	})
}

func TestStatusKnowsOfSets(t *testing.T) {
	t.Parallel()
	withColdStore(t, Options{Stores: 6, Shards: 1, CodeAfter: time.Second}, func(s *coldStore) {
		report := s.atRest()
		one, two := report.SafeToStop([]string{"store0"}), report.SafeToStop([]string{"store0", "store1"})
		if !one.Safe || !strings.Contains(fmt.Sprint(two.Reasons), "no parity to spare") {
			s.t.Errorf("stopping one store: %+v; two: %+v", one, two)
		}
		for i, want := range []string{"lack some of their stores", "lack some of their stores", "lack more stores than they have parity"} {
			s.Stores[i].Kill()
			report, err := s.status(s.ctx)
			if s.must(err); !strings.Contains(fmt.Sprint(report.Problems), want) {
				s.t.Errorf("without %d stores, the problems are %q", i+1, report.Problems)
			}
		}
	})
}
