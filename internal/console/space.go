package console

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

const (
	// largestShown is how many subdirectories the page lists.
	largestShown = 50
	// maxMeasured is how many it picks those from, so that a call stays quick.
	maxMeasured = 5000
)

type spaceAnswer struct {
	Total   *client.Size        `json:"total"` // Nil if the console's credential has only parts of the directory.
	Subdirs []client.SubdirSize `json:"subdirectories"`
	Count   int                 `json:"count"` // Of the subdirectories that were measured.
	More    bool                `json:"more"`  // There are others.
}

// space gives the size of a directory, and its largest subdirectories.
func space(ctx context.Context, l *link, r *http.Request) (any, error) {
	dir, err := l.FS().Resolve(ctx, typedPath(r))
	if err != nil {
		return nil, err
	}
	answer := spaceAnswer{Subdirs: []client.SubdirSize{}, More: true}
	for after := ""; answer.More && len(answer.Subdirs) < maxMeasured; {
		page, err := l.Sizes(ctx, dir, after, maxMeasured-len(answer.Subdirs))
		if errors.Is(err, syscall.ENOENT) {
			return waysFrom(ctx, l, dir)
		} else if err != nil {
			return nil, err
		}
		answer.Total, answer.Subdirs = &page.Total, append(answer.Subdirs, page.Subdirs...)
		after, answer.More = page.Next, page.Next != ""
	}
	slices.SortFunc(answer.Subdirs, client.LargestFirst)
	answer.Count = len(answer.Subdirs)
	answer.Subdirs = answer.Subdirs[:min(answer.Count, largestShown)]
	return answer, nil
}

// waysFrom gives only names, for a directory on the way to the subtrees of a limited credential.
func waysFrom(ctx context.Context, l *link, dir client.Node) (spaceAnswer, error) {
	page, err := l.ListNames(ctx, dir, "", largestShown, false)
	answer := spaceAnswer{Subdirs: []client.SubdirSize{}, Count: len(page.Entries), More: page.More}
	for _, entry := range page.Entries {
		answer.Subdirs = append(answer.Subdirs, client.SubdirSize{Name: entry.Name})
	}
	return answer, err
}
