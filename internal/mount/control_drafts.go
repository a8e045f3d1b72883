package mount

import (
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
)

// draft is a snapshot without a name, which lasts while a directory stays open.
type draft struct {
	sequence uint64
	release  func()
}

func (r controlled) Draft(flush time.Duration) (client.Snapshot, error) {
	if err := r.prepareSnapshot(); err != nil {
		return client.Snapshot{}, err
	}
	options := client.SnapshotOptions{UID: r.caller.Uid, Flush: flush}
	snapshot, release, err := r.client.DraftSnapshot(r.ctx, r.here(), options)
	if err == nil {
		r.dirs.get(r.handle).setDraft(&draft{snapshot.Sequence, release})
	}
	return snapshot, err
}

func (r controlled) NameDraft(name string) (client.Snapshot, error) {
	draft := r.dirs.get(r.handle).draft.Load()
	if draft == nil {
		return client.Snapshot{}, syscall.ESTALE
	}
	return r.CreateSnapshot(name, client.SnapshotOptions{Draft: draft.sequence})
}

// setDraft releases the former one. Either may be nil.
func (l *listing) setDraft(next *draft) {
	if former := l.draft.Swap(next); former != nil {
		former.release()
	}
}
