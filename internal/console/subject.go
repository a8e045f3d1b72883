package console

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"strconv"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
)

// Directories are swapped by renaming, also while a page shows them. So the console has the commands' two rules:
//
//   - A call names a directory by its number and by the path that the page has shown. It is refused unless they still agree.
//   - A snapshot in which something else had that path gives no verdict, diff or rollback.

// errAmbiguous is the refusal under the second rule.
var errAmbiguous = problem{http.StatusConflict, "That is ambiguous: another directory had this path when the snapshot was taken. " +
	"If that one was renamed, open it under its new name. If it was removed, move this one aside, and use “Restore…” in the parent. " +
	"To have this one checked, take a new snapshot."}

// moved is the refusal under the first.
func moved(p string) problem {
	return problem{http.StatusNotFound, fmt.Sprintf("%s has been moved, removed or replaced since it was shown. Look at it again.", p)}
}

var errNoPath = problem{http.StatusBadRequest, "Say which directory."}

// subject is the directory that a call is about, in one of its own snapshots or an ancestor's.
type subject struct {
	*link
	client.Snapshot
	dir     client.Node
	request *http.Request
}

// onSnapshot goes by numbers, so that a page which is out of date cannot act on
// whatever has since been given the same name.
func (c *console) onSnapshot(handle func(context.Context, subject) (any, error)) handler {
	return c.linked(func(ctx context.Context, l *link, r *http.Request) (any, error) {
		s, err := l.subjectOf(ctx, r)
		if err != nil {
			return nil, err
		}
		return handle(ctx, s)
	})
}

func (l *link) subjectOf(ctx context.Context, r *http.Request) (subject, error) {
	dir, sequence, err := numbersOf(r)
	if err != nil {
		return subject{}, err
	}
	if err := l.checkPath(ctx, dir, typedPath(r)); err != nil {
		return subject{}, err
	}
	snapshot, err := l.SnapshotBySequence(ctx, dir, sequence)
	return subject{l, snapshot, dir, r}, err
}

func numbersOf(r *http.Request) (dir client.Node, sequence uint64, _ error) {
	ino, badDir := strconv.ParseUint(r.FormValue("dir"), 10, 64)
	sequence, badSequence := strconv.ParseUint(r.FormValue("sequence"), 10, 64)
	if badDir != nil || badSequence != nil {
		return dir, 0, problem{http.StatusBadRequest, "The call needs the numbers dir and sequence."}
	}
	return client.Node{Ino: ino}, sequence, nil
}

// typedPath returns the argument "path", from the root.
func typedPath(r *http.Request) string { return path.Join("/", r.FormValue("path")) }

// dirOf returns the live directory at the argument "path". If there is an argument "dir", it must be that one.
func (l *link) dirOf(ctx context.Context, r *http.Request) (client.Node, error) {
	if r.FormValue("dir") == "" {
		dir, err := l.FS().Resolve(ctx, typedPath(r))
		if err == nil && (dir.ReadOnly() || !dir.IsDir()) {
			err = syscall.ENOTDIR
		}
		return dir, err
	}
	ino, err := strconv.ParseUint(r.FormValue("dir"), 10, 64)
	if err != nil {
		return client.Node{}, syscall.ENOTDIR
	}
	dir := client.Node{Ino: ino}
	return dir, l.checkPath(ctx, dir, typedPath(r))
}

// checkPath fails unless a live directory has a path. It goes upwards, since JSON cannot carry a name that is not UTF-8.
func (l *link) checkPath(ctx context.Context, dir client.Node, want string) error {
	if !dir.IsDir() {
		return syscall.ENOTDIR
	}
	var found string
	for depth := 0; dir != client.Root; depth++ {
		_, at, err := l.StatPlace(ctx, dir, client.Latest)
		if unlessRemoved(err) != nil {
			return err
		} else if at.Name == "" || depth > realm.MaxDepth {
			return moved(want)
		}
		dir, found = at.Dir, "/"+at.Name+found
	}
	if asShown(path.Join("/", found)) != asShown(want) {
		return moved(want)
	}
	return nil
}

// asShown replaces each byte that is not UTF-8, as JSON does.
func asShown(p string) string { return strings.Map(func(r rune) rune { return r }, p) }

// checkUnambiguous fails if something else had a directory's path in a snapshot.
func (l *link) checkUnambiguous(ctx context.Context, dir client.Node, in client.Snapshot) error {
	ambiguous, err := l.HasPredecessor(ctx, dir, in)
	if ambiguous {
		return errAmbiguous
	}
	return err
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

// occupantOf returns a text that changes if a place is in another directory, or leads to something else.
func (l *link) occupantOf(ctx context.Context, at client.Place) (string, error) {
	var attr client.Attr
	var err error
	if at.Name != "" {
		attr, err = l.Lookup(ctx, at)
	}
	return fmt.Sprintf("%d/%d", at.Dir.Ino, attr.Node.Ino), unlessRemoved(err)
}

// place applies both rules to the argument "entry", a path from the subject's directory. The argument
// "occupant", if there is one, is what occupantOf gave when that was shown.
func (s subject) place(ctx context.Context) (at client.Place, occupant string, err error) {
	entry := s.request.FormValue("entry")
	if at, err = s.placeOf(ctx, s.dir, entry); err != nil {
		return at, "", err
	}
	if occupant, err = s.occupantOf(ctx, at); err != nil {
		return at, "", err
	}
	if shown := s.request.FormValue("occupant"); shown != "" && shown != occupant {
		return at, "", moved(path.Join(typedPath(s.request), entry))
	}
	return at, occupant, s.checkUnambiguous(ctx, at.Dir, s.Snapshot)
}
