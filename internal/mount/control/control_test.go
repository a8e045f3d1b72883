package control

import (
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
)

func largest(sequence uint64) client.Snapshot {
	return client.Snapshot{
		Name: strings.Repeat("\xff", realm.MaxName), Sequence: sequence, Dir: math.MaxUint64,
		Created: time.Unix(0, math.MaxInt64), UID: math.MaxUint32,
	}
}

func (visitor) CreateSnapshot(string, client.SnapshotOptions) (client.Snapshot, error) {
	return largest(1), nil
}

func (visitor) Snapshots(_ uint64, limit int) (page []client.Snapshot, more bool, _ error) {
	for i := range uint64(limit) {
		page = append(page, largest(math.MaxInt64+i))
	}
	return page, true, nil
}

func (visitor) Sizes(_ string, limit int) (client.SizesPage, error) {
	size := client.Size{Bytes: math.MaxUint64, StoredBytes: math.MaxUint64, Files: math.MaxUint64, Dirs: math.MaxUint64}
	subdirs := slices.Repeat([]client.SubdirSize{{Name: largest(0).Name, Size: size}}, max(limit, 0))
	return client.SizesPage{Total: size, Subdirs: subdirs, Next: largest(0).Name}, nil
}

func (visitor) OnlyInSnapshots() (uint64, error)           { return 0, nil }
func (visitor) ExclusiveTogether([]uint64) (uint64, error) { return 0, nil }

func (visitor) Receive(string, client.SnapshotOptions) (client.Snapshot, error) {
	return largest(1), nil
}
func (visitor) StopReceiving()          {}
func (visitor) MountFloor() level.Level { return level.Five }

func (visitor) RemoveFiles(_ string, files []Listed, _ int, _ *client.Subtree) ([]error, error) {
	return make([]error, len(files)), nil
}
func (visitor) RemoveDir(string, uint64, *client.Subtree) error           { return nil }
func (visitor) Replace(Listed, string, *client.Subtree) error             { return nil }
func (visitor) DeleteSnapshotBelow(string, uint64, *client.Subtree) error { return nil }

func (visitor) Draft(time.Duration) (client.Snapshot, error) { return largest(1), nil }
func (visitor) NameDraft(string) (client.Snapshot, error)    { return largest(1), nil }

func (visitor) Counters() client.Counters { return client.Counters{} }
func (visitor) Cluster() uint64           { return 1 }
func (visitor) Reset() ([]string, error)  { return nil, nil }
func (visitor) UseProof(uint64) bool      { return true }

// Any user can send any bytes to a mount that belongs to root.
func FuzzEveryMessageGetsAReplyOrARefusal(f *testing.F) {
	for _, request := range []string{
		`{"Operation":"list"}`, `{"Operation":"create","Name":"eA=="}`, `{"Operation":"counters"}`,
		`{"Operation":"entries"}`, `{"Operation":"hold"}`, `{"Operation":"next-schedule"}`, `{"Operation":"quotas"}`,
		`{"Operation":"sizes","Subdirs":1000}`, `{"Operation":"remove-expected","Chunk":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAJ4"}`,
		`{"Operation":"replace"}`, `{"Operation":"remove-dir","Within":{"Top":1,"Parent":2}}`,
		`{"Operation":"create","Flush":-1}`, `{"Operation":"format"}`, `{"Name":7}`, `null`, "\x00", "",
	} {
		f.Add([]byte(request))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		var in, out message
		if decode(request, &in) == nil && slices.Contains([]operation{opClone, opProgress, opFetch}, in.Operation) {
			return // These need a folder: see FuzzDeskAnswersOrGivesAnErrno.
		}
		answer := []byte(strings.Repeat("?", bufferSize))
		if err := new(Desk).Serve(request, answer, visitor(1)); errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EPROTONOSUPPORT) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		if err := decode(answer, &out); err != nil {
			t.Fatal(err)
		}
		if in.Operation == opCreate {
			out.Snapshots = append(out.Snapshots, out.Snapshot)
		}
		for _, s := range out.Snapshots {
			if s.unpack().Name != largest(0).Name {
				t.Fatalf("a name came back as %q", s.Name)
			}
		}
	})
}

func TestAnotherVersionIsToldFromAnotherIoctl(t *testing.T) {
	for ioctl, want := range map[uint32]syscall.Errno{
		Ioctl: 0, Ioctl - 1: syscall.EPROTONOSUPPORT,
		Ioctl + 1: syscall.EPROTONOSUPPORT, Ioctl + 1<<16: syscall.EPROTONOSUPPORT, // A newer number, a larger buffer.
		syscall.TCGETS: syscall.ENOTTY,
	} {
		if got := Admit(ioctl); got != want {
			t.Errorf("ioctl %#x gets %v, want %v", ioctl, got, want)
		}
	}
}

func TestWhatALaterCommandAsksIsRefusedAndNotIgnored(t *testing.T) {
	for request, want := range map[string]error{
		`null`: syscall.EINVAL, `{"Operation":"create"}`: nil,
		`{"Operation":"create","DryRun":true}`: syscall.EPROTONOSUPPORT, `{"Operation":"later"}`: syscall.EPROTONOSUPPORT,
	} {
		if err := new(Desk).Serve([]byte(request+"\x00\x00"), make([]byte, bufferSize), visitor(1)); !errors.Is(err, want) {
			t.Errorf("%s gets %v", request, err)
		}
	}
}

func TestAProgramBelowTheMountFloorCopiesNoSnapshot(t *testing.T) {
	for request, want := range map[string]error{
		`{"Operation":"receive"}`: syscall.EPROTONOSUPPORT, `{"Operation":"receive","To":5}`: nil, `{"Operation":"receive","To":6}`: nil,
	} {
		if err := new(Desk).Serve([]byte(request), make([]byte, bufferSize), visitor(1)); !errors.Is(err, want) {
			t.Errorf("%s gets %v", request, err)
		}
	}
}

func (visitor) Remount(uint64, uint32) Remounted { return Remounted{} }

func TestAReadThatAnOlderMountTakesForAChangeIsNotRepeated(t *testing.T) {
	dir, err := os.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	answers := []error{errUnproved, nil}
	err = sendProved(dir, message{Operation: opCluster}, func(message) (answer error) {
		answer, answers = answers[0], answers[1:]
		return answer
	})
	if !errors.Is(err, ErrOtherVersion) {
		t.Errorf("it gives %v", err)
	}
}
