package console

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"strings"

	"github.com/realmfs/realmfs/client"
)

// rolledBack is the answer to a rollback.
type rolledBack struct {
	Undo     uint64 `json:"undo"` // The sequence of the snapshot that undoes it.
	UndoName string `json:"undo_name"`
	Repeated bool   `json:"repeated"` // An earlier call with the same id made it.
}

// placeOf returns a directory itself, or the last name of a path from it, which need not exist.
func (l *link) placeOf(ctx context.Context, dir client.Node, entry string) (client.Place, error) {
	name, rest, deeper := strings.Cut(entry, "/")
	at := client.Place{Dir: dir, Name: name}
	if !deeper {
		return at, nil
	}
	sub, err := l.Lookup(ctx, at)
	if err != nil {
		return at, err
	}
	return l.placeOf(ctx, sub.Node, rest)
}

// rollback takes an id, with which it is safe to repeat, and the fingerprint of the diff that was confirmed.
func (c *console) rollback(ctx context.Context, l *link, r *http.Request) (any, error) {
	dir, sequence, err := numbersOf(r)
	if err != nil {
		return nil, err
	}
	at, err := l.placeOf(ctx, dir, r.FormValue("entry"))
	if err != nil {
		return nil, err
	}
	options := client.RestoreOptions{UID: c.UID, Flush: client.RollbackFlush, ID: r.FormValue("id")}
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
