package control

import (
	"bytes"
	"encoding/gob"
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// visitor is a user, in a directory whose diff, names and snapshots each fill several messages.
type visitor uint32

var longDiff = slices.Repeat([]client.Change{{Kind: client.Added, Path: strings.Repeat("\xff", 4000)}}, 9)

func (v visitor) UID() uint32                                     { return uint32(v) }
func (visitor) FindSnapshot(string) (client.Snapshot, error)      { return largest(1), nil }
func (visitor) Offer(string, uint64) (Source, error)              { return Source{}, nil }
func (visitor) Clone(Source, string, client.RestoreOptions) error { return nil }
func (visitor) Recall(string, string) (client.Restored, error)    { return client.Restored{}, nil }

// Diff takes as many bytes of memory as its first sequence says.
func (visitor) Diff(_ string, from, _ uint64, options client.DiffOptions) ([]client.Change, error) {
	return longDiff, options.Reserve(int(min(from, diffMemory())))
}

func (visitor) Rollback(string, uint64, client.RestoreOptions) (client.Snapshot, error) {
	return client.Snapshot{}, &client.InTheWay{Path: strings.Repeat("deep/", bufferSize)}
}

func (visitor) DeleteSnapshot(string, uint64) error                    { return nil }
func (visitor) Hold(string, uint64) (client.Snapshot, error)           { return largest(1), nil }
func (visitor) Release(string, uint64) (client.Snapshot, error)        { return largest(1), nil }
func (visitor) SetHoldOf(uint32, string, uint64, bool) error           { return nil }
func (visitor) AddSchedule(client.Schedule) (client.Schedule, error)   { return client.Schedule{}, nil }
func (visitor) RemoveSchedule(uint64) error                            { return nil }
func (visitor) NextSchedule(uint64) (client.Schedule, error)           { return client.Schedule{}, nil }
func (visitor) SetAbandoned(string, uint64, bool) error                { return nil }
func (visitor) SetHistory(string, uint64, client.History) error        { return nil }
func (visitor) Probe(string, uint64) error                             { return nil }
func (visitor) GivenUp(string) (bool, error)                           { return false, nil }
func (visitor) Warm(string, uint64) (uint64, error)                    { return 0, nil }
func (visitor) FrameRule(string, uint64, uint64, bool) ([]byte, error) { return nil, nil }
func (visitor) Exclusive([]uint64) ([]uint64, error)                   { return nil, nil }
func (visitor) SetQuota(uint64, uint64) error                          { return nil }
func (visitor) QuotasAbove(uint64) ([]client.Quota, bool, error)       { return nil, false, nil }
func (visitor) QuotasBelow(uint64) ([]client.Quota, bool, error)       { return nil, false, nil }

func (visitor) List(_ string, limit int) (client.Page, error) {
	return client.Page{Entries: slices.Repeat([]client.Entry{{Name: largest(0).Name}}, limit)}, nil
}

func (v visitor) send(desk *Desk, in message) (out message, err error) {
	buffer := make([]byte, bufferSize)
	if err = encode(buffer, in); err == nil {
		err = desk.Serve(slices.Clone(buffer), buffer, v)
	}
	if err == nil {
		err = decode(buffer, &out)
	}
	return out, err
}

func TestOnlyItsOwnerFetchesALongResult(t *testing.T) {
	var desk Desk
	if _, err := visitor(1).send(&desk, message{Operation: opDiff, Token: 7}); err != nil {
		t.Fatal(err)
	}
	if out, err := visitor(2).send(&desk, message{Operation: opFetch, Token: 7}); err == nil {
		t.Fatalf("another user got %d bytes", len(out.Chunk))
	}
	var result bytes.Buffer
	for more := true; more; {
		out, err := visitor(1).send(&desk, message{Operation: opFetch, Token: 7, Offset: result.Len()})
		if err != nil {
			t.Fatal(err)
		}
		result.Write(out.Chunk)
		more = out.More
	}
	var changes []client.Change
	if err := gob.NewDecoder(&result).Decode(&changes); err != nil || !slices.Equal(changes, longDiff) || len(desk.folders) > 0 {
		t.Fatalf("%d changes came back, and %d folders are left: %v", len(changes), len(desk.folders), err)
	}
}

func TestDeskIsBounded(t *testing.T) {
	var desk Desk
	for token := range uint64(maxFolders + 1) {
		if _, err := visitor(1).send(&desk, message{Operation: opOffer, Token: token}); errors.Is(err, syscall.EAGAIN) != (token == maxFolders) {
			t.Fatalf("offer %d gave %v", token, err)
		}
	}
	if _, err := visitor(2).send(&desk, message{Operation: opDiff}); err != nil {
		t.Errorf("another user's diff gave %v", err)
	}
}

func TestAUsersDiffsTakeNoMoreMemoryThanTheyLeave(t *testing.T) {
	var desk Desk
	for user, want := range []int{16, 8, 4, 2, 1, 0} {
		kept := 0
		for token := range uint64(maxFolders) {
			if _, err := visitor(1+user).send(&desk, message{Operation: opDiff, Token: token, From: diffMemory() / 32}); err == nil {
				kept++
			} else if !errors.Is(err, syscall.ENOMEM) {
				t.Fatal(err)
			}
		}
		if kept != want {
			t.Errorf("user %d has %d diffs, not %d", 1+user, kept, want)
		}
	}
}

func TestADiffIsKeptOnlyWhileItIsBeingFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var desk Desk
		for _, in := range []message{{Operation: opDiff}, {Operation: opDiff}, {Operation: opFetch}, {Operation: opFetch}} {
			if _, err := visitor(1).send(&desk, in); err != nil {
				t.Fatal(err)
			}
			time.Sleep(folderLife - time.Second)
		}
		time.Sleep(2 * time.Second)
		desk.mu.Lock()
		defer desk.mu.Unlock()
		if len(desk.folders) > 0 {
			t.Error("it has outlived its time")
		}
	})
}

func FuzzDeskAnswersOrGivesAnErrno(f *testing.F) {
	for _, request := range []string{
		`{"Operation":"find"}`, `{"Operation":"rollback"}`, `{"Operation":"clone"}`, `{"Operation":"progress","Token":1}`,
		`{"Operation":"fetch","Offset":-1}`, `{"Operation":"fetch","Offset":99999}`, `null`, "",
	} {
		f.Add([]byte(request))
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		var desk Desk
		if _, err := visitor(1).send(&desk, message{Operation: opDiff}); err != nil {
			t.Fatal(err)
		}
		err := desk.Serve(request, make([]byte, bufferSize), visitor(1))
		if err != nil && !slices.Contains([]syscall.Errno{syscall.EINVAL, syscall.EXDEV, syscall.ETIMEDOUT, syscall.ENOMEM, syscall.EPROTONOSUPPORT}, client.Errno(err)) {
			t.Fatal(err)
		}
	})
}

func (visitor) Unwatch()                                                {}
func (visitor) BeginLaunch()                                            {}
func (visitor) EndLaunch()                                              {}
func (visitor) AnnounceTask(uint64) error                               { return syscall.ENOSYS }
func (visitor) BeginTask([]uint64, TaskOptions) (uint64, string, error) { return 0, "", syscall.ENOSYS }
func (visitor) Pin(uint64, uint64, []uint64) (Pinned, error)            { return Pinned{}, syscall.ENOSYS }
func (visitor) NewView(uint64, string, string, Backing) (string, error) { return "", syscall.ENOSYS }
func (visitor) AddToView(uint64, string, ViewEntry) error               { return syscall.ENOSYS }
func (visitor) Opened(uint64, string, int) ([]Opened, error)            { return nil, syscall.ENOSYS }
func (visitor) EndTask(uint64) (Verdict, error)                         { return Verdict{}, syscall.ENOSYS }

func (visitor) Past(uint64, uint64, uint64, int) ([]client.Snapshot, bool, error) {
	return nil, false, nil
}

func (visitor) Accept([]Seen) error                                  { return syscall.ENOSYS }
func (visitor) SetProvenance([]Seen) error                           { return syscall.ENOSYS }
func (visitor) PinInput() (uint64, error)                            { return 0, syscall.ENOSYS }
func (visitor) ChangeTake(client.TakeDeed, client.Take) error        { return syscall.ENOSYS }
func (visitor) TasksBelow(string) ([]client.RunningTask, int, error) { return nil, 0, syscall.ENOSYS }
func (visitor) UseInput(uint64, uint64) (string, error)              { return "", syscall.ENOSYS }
func (visitor) KeepsLink(uint64, client.TakeLink) (bool, error)      { return false, syscall.ENOSYS }
func (visitor) SetPlan(uint64, []byte, bool) error                   { return syscall.ENOSYS }
func (visitor) NoteTask(uint64) error                                { return syscall.ENOSYS }
func (visitor) MapGroups(uint64, int) error                          { return syscall.ENOSYS }
func (visitor) HasLosses(realm.Shard) (bool, error)                  { return false, syscall.ENOSYS }
