package console

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// maxDiffLines is as much as a page can show.
const maxDiffLines = 500

type diffAnswer struct {
	Lines   []diffLine                `json:"lines"`
	LeftOut int                       `json:"left_out"`
	Totals  map[client.ChangeKind]int `json:"totals"`
	// Counts says that a change may bear on the verdict.
	Counts bool `json:"counts"`

	// The rest is for a preview. Its rollback takes the fingerprint and the occupant.
	Fingerprint string  `json:"fingerprint"`
	Occupant    string  `json:"occupant"`
	Writing     writing `json:"writing"`
}

type diffLine struct {
	Kind  client.ChangeKind `json:"kind"`
	Text  string            `json:"text"`
	Count int               `json:"count"`
	Noun  string            `json:"noun"` // What it counts.
	// Entry is set for a removed directory whose parent is still there, so that it can be rolled back alone.
	Entry string `json:"entry,omitempty"`
}

// diff compares with the snapshot "to", or without that with the live tree.
func diff(ctx context.Context, s subject) (any, error) {
	to, err := strconv.ParseUint(cmp.Or(s.request.FormValue("to"), "0"), 10, 64)
	if err != nil {
		return nil, problem{http.StatusBadRequest, "The argument to must be a sequence."}
	}
	at, occupant, err := s.place(ctx)
	if err != nil {
		return nil, err
	}
	if to != 0 {
		other, err := s.SnapshotBySequence(ctx, at.Dir, to)
		if err == nil {
			err = s.checkUnambiguous(ctx, at.Dir, other)
		}
		if err != nil {
			return nil, err
		}
	}
	answer := diffAnswer{Occupant: occupant}
	var fingerprint []byte
	var options client.DiffOptions
	if s.request.FormValue("preview") != "" {
		// This comes first, so that a file which is closed meanwhile is in one of the two lists.
		if answer.Writing, err = s.beingWritten(ctx, at); err != nil {
			return nil, err
		}
		options.Fingerprint = &fingerprint
	}
	changes, err := s.Diff(ctx, at, s.Sequence, to, options)
	if err != nil {
		return nil, err
	}
	lines, totals := linesOf(changes)
	shown := min(len(lines), maxDiffLines)
	answer.Lines, answer.LeftOut, answer.Totals = lines[:shown], len(lines)-shown, totals
	answer.Fingerprint = hex.EncodeToString(fingerprint)
	answer.Counts, err = s.mayCount(ctx, at.Dir, changes)
	return answer, err
}

// mayCount reports whether any change in a live directory can bear on a verdict, as that of a log cannot, unless a take declares it.
func (l *link) mayCount(ctx context.Context, dir client.Node, changes []client.Change) (bool, error) {
	var numbered []string
	for _, change := range changes {
		for _, p := range []string{change.Path, change.From} {
			if change.Dir || p != "" && (frames.MayCount(path.Base(p)) || isDeclaration(p)) {
				return true, nil
			} else if strings.ContainsAny(p, "0123456789") {
				numbered = append(numbered, p)
			}
		}
	}
	if len(numbered) == 0 {
		return false, nil
	}
	live, err := judged(ctx, subject{link: l, dir: dir}, unpaced)
	if err != nil {
		return false, err
	}
	return live.Declares(numbered)
}

func linesOf(changes []client.Change) ([]diffLine, map[client.ChangeKind]int) {
	folded, totals := frames.FoldChanges(changes, func(from, to string) string { return from + " → " + to })
	lines := make([]diffLine, len(folded))
	removed := map[string]bool{}
	for _, change := range changes {
		if change.Dir && change.Kind == client.Removed {
			removed[change.Path] = true
		}
	}
	for i, l := range folded {
		lines[i] = diffLine{Kind: l.Kind, Text: l.Text, Count: l.Count, Noun: nounFor(l.Text)}
		if p := path.Clean(l.Text); l.Kind == client.Removed && removed[p] && !removed[path.Dir(p)] {
			lines[i].Entry = p
		}
	}
	slices.SortFunc(lines, func(a, b diffLine) int { return cmp.Or(cmp.Compare(a.Text, b.Text), cmp.Compare(a.Kind, b.Kind)) })
	return lines, totals
}

// nounFor says what the members of a numbered run are. Directories are never folded.
func nounFor(run string) string {
	if frames.IsRendered(path.Base(run)) {
		return "frame"
	}
	return "file"
}

// writing has the files that are open for writing. Their writers may have changes that no diff shows yet.
type writing struct {
	Files   []string `json:"files"`   // Numbered ones are folded.
	Partial bool     `json:"partial"` // The tree is too large to look at all.
}

// beingWritten looks at up to maxChecked names of the live tree at a place.
func (l *link) beingWritten(ctx context.Context, at client.Place) (writing, error) {
	top := client.Entry{Node: at.Dir}
	if at.Name != "" {
		attr, err := l.Lookup(ctx, at)
		if err != nil {
			return writing{}, unlessRemoved(err)
		}
		top = client.Entry{Name: at.Name, Node: attr.Node, Attr: &attr}
	}
	var open []string
	queue := []client.Entry{top} // Each has its whole path for a name.
	for i := 0; i < len(queue); i++ {
		e := queue[i]
		if e.Attr != nil && e.Attr.Writing && !e.Attr.Abandoned() {
			open = append(open, e.Name)
		}
		for after, more := "", e.Node.IsDir(); more && len(queue) <= maxChecked; {
			page, err := l.List(ctx, e.Node, after, 0, true)
			if unlessRemoved(err) != nil {
				return writing{}, err
			}
			for _, below := range page.Entries {
				after, below.Name = below.Name, path.Join(e.Name, below.Name)
				queue = append(queue, below)
			}
			more = page.More
		}
	}
	found := writing{Partial: len(queue) > maxChecked}
	for _, run := range frames.Fold(open) {
		found.Files = append(found.Files, run.Text)
	}
	return found, nil
}
