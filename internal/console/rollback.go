package console

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"

	"github.com/realmfs/realmfs/client"
)

// rolledBack is the answer to a rollback.
type rolledBack struct {
	Undo     uint64 `json:"undo"` // The sequence of the snapshot that undoes it.
	UndoName string `json:"undo_name"`
	Repeated bool   `json:"repeated"` // An earlier call with the same id made it.
}

// rollback takes an id, with which it is safe to repeat, and the fingerprint of the diff that was confirmed.
func (c *console) rollback(ctx context.Context, l *link, r *http.Request) (any, error) {
	dir, sequence, err := numbersOf(r)
	if err != nil {
		return nil, err
	}
	at, options := client.Place{Dir: dir}, client.RestoreOptions{UID: c.UID, Flush: client.RollbackFlush, ID: r.FormValue("id")}
	if options.Expected, err = hex.DecodeString(r.FormValue("fingerprint")); err != nil || len(options.ID) > client.MaxRestoreID {
		return nil, problem{http.StatusBadRequest, "The id is too long, or the fingerprint is not that of a diff."}
	}
	if options.ID != "" { // This comes first, since the snapshot may have been deleted after an earlier attempt.
		done, err := l.Recall(ctx, at, options.ID)
		if err == nil && (done.From.Sequence != sequence || done.Undo.Sequence == 0) {
			err = client.ErrIDTaken
		}
		if !errors.Is(err, client.ErrIDUnused) {
			return rolledBack{done.Undo.Sequence, done.Undo.OwnName(), true}, err
		}
	}
	to, err := l.SnapshotBySequence(ctx, dir, sequence)
	if err != nil {
		return nil, err
	}
	undo, err := l.Rollback(ctx, at, to, options)
	return rolledBack{undo.Sequence, undo.OwnName(), false}, err
}
