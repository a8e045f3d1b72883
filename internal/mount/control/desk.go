package control

import (
	"bytes"
	"encoding/gob"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/machine"
)

// A diff, a rollback or a clone takes several messages: one that does the work and
// returns when it is done, others that ask for its progress meanwhile, and more that
// fetch a result which is too large for one. A token, which the caller draws, ties
// them to a folder on the mount's Desk.

const (
	maxFolders = 64 // For each user, so that none can keep another from working.
	folderLife = time.Minute
	chunkSize  = 11000 // So much fits, in base 64.
)

const (
	opFind     operation = "find"
	opDiff     operation = "diff"
	opRollback operation = "rollback"
	opOffer    operation = "offer" // Names the source of a clone, on that directory.
	opClone    operation = "clone"
	opRecall   operation = "recall"
	opProgress operation = "progress"
	opFetch    operation = "fetch"
)

// diffMemory returns how much the diffs of all users may take: an eighth of the machine's memory.
func diffMemory() uint64 { return uint64(machine.Memory()) / 8 }

// Source is what a clone is made from.
type Source struct {
	At       client.Place
	Snapshot client.Snapshot
	Attr     client.Attr // In the snapshot.
}

// Reviewer is the part of a Directory that compares and restores. An empty name
// means the directory itself.
type Reviewer interface {
	UID() uint32
	FindSnapshot(name string) (client.Snapshot, error)
	Diff(name string, from, to uint64, options client.DiffOptions) ([]client.Change, error)
	Rollback(name string, to uint64, options client.RestoreOptions) (undo client.Snapshot, err error)
	Offer(name string, from uint64) (Source, error)
	Clone(source Source, name string, options client.RestoreOptions) error
	Recall(name, id string) (client.Restored, error)
}

// Desk answers for a mount, and keeps what must last from one message to the next.
// The zero value is ready.
type Desk struct {
	mu      sync.Mutex
	folders map[folderKey]*folder
}

type folderKey struct {
	uid   uint32
	token uint64
}

type folder struct {
	names atomic.Uint64

	// Desk.mu guards these. A folder whose work is under way has no expiry.
	expiry   *time.Timer
	answered time.Time // When its latest message was.
	source   *Source
	result   []byte
	reserved uint64 // By its diff. That covers the result too.
}

func (d *Desk) work(key folderKey, in message, out *message, dir Reviewer) (err error) {
	f, offered := d.open(key)
	if f == nil {
		return syscall.EAGAIN
	}
	var result bytes.Buffer
	var source *Source
	reserve := func(bytes int) error { return d.reserve(key, uint64(bytes)) }
	restore := client.RestoreOptions{ID: string(in.ID), Expected: in.Fingerprint, Progress: f.names.Store, Reserve: reserve}
	switch name := string(in.Name); {
	case in.Operation == opDiff:
		var changes []client.Change
		options := client.DiffOptions{Exact: in.Exact, Progress: f.names.Store, Reserve: reserve}
		if in.Preview {
			options.Fingerprint = &out.Fingerprint
		}
		if changes, err = dir.Diff(name, in.From, in.To, options); err == nil {
			err = gob.NewEncoder(&result).Encode(changes)
		}
	case in.Operation == opRollback:
		out.Snapshot.Snapshot, err = dir.Rollback(name, in.From, restore)
		if blocked, ok := errors.AsType[*client.InTheWay](err); ok {
			out.InTheWay, err = []byte(blocked.Path[:min(len(blocked.Path), chunkSize)]), nil
		} else if protected, ok := errors.AsType[*client.Protected](err); ok {
			out.Protected, err = []byte(protected.Path[:min(len(protected.Path), chunkSize)]), nil
		}
	case in.Operation == opOffer:
		source = new(Source)
		*source, err = dir.Offer(name, in.From)
	case offered == nil:
		err = syscall.EXDEV // The source is in another mount.
	default:
		err = dir.Clone(*offered, name, restore)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil || source == nil && result.Len() == 0 {
		d.drop(key)
		return err
	}
	f.source, f.result, f.answered = source, result.Bytes(), time.Now()
	f.expiry = time.AfterFunc(folderLife, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.folders[key] == f {
			d.drop(key)
		}
	})
	return nil
}

// reserve charges a folder whose work is under way. If the mount were killed for its memory,
// everybody would lose unconfirmed writes. A user may have as much as she leaves free.
func (d *Desk) reserve(key folderKey, bytes uint64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	hers, all := bytes, bytes
	for other, f := range d.folders {
		if all += f.reserved; other.uid == key.uid {
			hers += f.reserved
		}
	}
	if hers+all > diffMemory() {
		return syscall.ENOMEM
	}
	d.folders[key].reserved += bytes
	return nil
}

// drop needs mu held.
func (d *Desk) drop(key folderKey) {
	if expiry := d.folders[key].expiry; expiry != nil {
		expiry.Stop() // Or the timer would keep the result.
	}
	delete(d.folders, key)
}

// open returns an empty folder, or nil if there is no room, and what was on offer.
func (d *Desk) open(key folderKey) (f *folder, offered *Source) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if earlier := d.folders[key]; earlier != nil && earlier.expiry != nil {
		offered = earlier.source
		d.drop(key)
	} else if earlier != nil || d.foldersOf(key.uid) >= maxFolders {
		return nil, nil
	}
	if d.folders == nil {
		d.folders = map[folderKey]*folder{}
	}
	d.folders[key] = &folder{}
	return d.folders[key], offered
}

// foldersOf needs mu held.
func (d *Desk) foldersOf(uid uint32) (count int) {
	for key := range d.folders {
		if key.uid == uid {
			count++
		}
	}
	return count
}

func (d *Desk) read(key folderKey, in message, out *message) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.folders[key]
	switch {
	case f == nil:
		return syscall.ETIMEDOUT
	case in.Operation == opProgress:
		out.Names = f.names.Load()
	case in.Offset < 0 || in.Offset >= len(f.result):
		return syscall.EINVAL
	default:
		out.Chunk = f.result[in.Offset:min(in.Offset+chunkSize, len(f.result))]
		if out.More = in.Offset+chunkSize < len(f.result); out.More {
			f.answered = time.Now()
			f.expiry.Reset(folderLife)
		} else {
			d.drop(key)
		}
	}
	return nil
}
