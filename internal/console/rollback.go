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
	Occupant string `json:"occupant"` // What is there now, for the undo to expect.
}

// rollback takes an id, with which it is safe to repeat, and the fingerprint of the diff that was confirmed.
func (c *console) rollback(ctx context.Context, l *link, r *http.Request) (any, error) {
	options := client.RestoreOptions{UID: c.UID, Flush: client.RollbackFlush, ID: r.FormValue("id")}
	var err error
	if options.Expected, err = hex.DecodeString(r.FormValue("fingerprint")); err != nil || len(options.ID) > client.MaxRestoreID {
		return nil, problem{http.StatusBadRequest, "The id is too long, or the fingerprint is not that of a diff."}
	}
	// This comes first, since the snapshot may have been deleted after an earlier attempt, or the directory moved.
	if earlier, err := l.recall(ctx, r, options.ID); !errors.Is(err, client.ErrIDUnused) {
		return earlier, err
	}
	s, err := l.subjectOf(ctx, r)
	if err != nil {
		return nil, err
	}
	at, _, err := s.place(ctx)
	if err != nil {
		return nil, err
	}
	undo, err := l.Rollback(ctx, at, s.Snapshot, options)
	if err != nil {
		return nil, err
	}
	occupant, err := l.occupantOf(ctx, at)
	return rolledBack{undo.Sequence, undo.OwnName(), false, occupant}, err
}

// recall returns the outcome of an earlier attempt, or client.ErrIDUnused.
func (l *link) recall(ctx context.Context, r *http.Request, id string) (rolledBack, error) {
	if id == "" {
		return rolledBack{}, client.ErrIDUnused
	}
	dir, sequence, err := numbersOf(r)
	if err != nil {
		return rolledBack{}, err
	}
	at, err := l.placeOf(ctx, dir, r.FormValue("entry"))
	if err != nil {
		return rolledBack{}, err
	}
	done, err := l.Recall(ctx, at, id)
	if err != nil {
		return rolledBack{}, err
	} else if done.From.Sequence != sequence || done.Undo.Sequence == 0 {
		return rolledBack{}, client.ErrIDTaken
	}
	occupant, err := l.occupantOf(ctx, at)
	return rolledBack{done.Undo.Sequence, done.Undo.OwnName(), true, occupant}, err
}
