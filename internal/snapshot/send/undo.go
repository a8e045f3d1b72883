package send

import (
	"errors"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
)

// maxDraftAge is when a copy that has only added so far gets its snapshot all the same. A mirror of the destination waits for a draft.
const maxDraftAge = time.Minute

// undo is the copier.Undo of one mount. It takes a draft before the first change, and names that before the first loss.
// So its snapshot has nothing of the copy, and a short copy that only adds leaves none.
type undo struct {
	dir, name string
	onKept    func()

	mu     sync.Mutex
	begun  bool
	draft  *control.Draft // It is nil if none could be taken.
	aging  *time.Timer
	ended  bool // The outcome of Keep is settled.
	failed error
}

func (u *undo) Begin() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.begun || u.ended {
		return
	}
	u.begun = true
	if draft, err := control.OpenDraft(u.dir, u.name, client.RollbackFlush); err == nil { // Adding takes no right to snapshots.
		u.draft, u.aging = draft, time.AfterFunc(maxDraftAge, u.keepDraft)
	}
}

func (u *undo) Keep() (string, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.ended {
		if u.draft != nil {
			u.failed = u.draft.Keep()
		}
		if u.draft == nil || errors.Is(u.failed, syscall.ESTALE) { // Nothing has been lost yet, so the present state will do.
			u.failed = u.takeSnapshot()
		}
		if u.endLocked(); u.failed == nil {
			u.onKept()
		}
	}
	return path.Join(realm.SnapDir, u.name), u.failed
}

// takeSnapshot also serves the owner of a read-only top, which she must not unlock before. She can ask for one as its receiver.
func (u *undo) takeSnapshot() error {
	_, err := control.CreateSnapshot(u.dir, u.name, client.RollbackFlush)
	if !errors.Is(err, syscall.EACCES) {
		return err
	}
	receiver, otherErr := control.OpenReceiver(u.dir)
	if otherErr != nil {
		return err
	}
	defer receiver.Close()
	if _, otherErr := receiver.Snapshot(u.name, client.SnapshotOptions{}); otherErr != nil {
		return err
	}
	return nil
}

// keepDraft does not fall back as Keep does. The walk may have left the directory, and closed the path to it.
func (u *undo) keepDraft() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.draft != nil && u.draft.Keep() == nil {
		u.endLocked()
		u.onKept()
	}
}

// close drops a draft that has not been needed.
func (u *undo) close() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.endLocked()
}

func (u *undo) endLocked() {
	if u.ended = true; u.draft != nil {
		u.aging.Stop()
		u.draft.Close()
		u.draft = nil
	}
}

func (*undo) Remove(dir string, old copier.Examined) error {
	if old.Stat.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		return explain(control.RemoveDir(dir, old.Name, old.Stat.Ino, withinOf(old)))
	}
	return explain(control.RemoveFile(dir, listedOf(old), withinOf(old)))
}

func (*undo) Replace(dir string, old copier.Examined, with string) error {
	return explain(control.Replace(dir, listedOf(old), with, withinOf(old)))
}

func listedOf(old copier.Examined) control.Listed {
	stat := &old.Stat
	return control.Listed{Name: old.Name, Version: control.Version{Ino: stat.Ino, Size: uint64(stat.Size), Mtime: stat.Mtim.Nano(), Ctime: stat.Ctim.Nano()}}
}

func withinOf(old copier.Examined) control.Within {
	return control.Within{Top: old.Top, Parent: old.Parent, Name: []byte(old.TopName)}
}

func explain(err error) error {
	if errors.Is(err, client.ErrUnexpected) {
		return copier.ErrNotKept
	}
	return err
}
