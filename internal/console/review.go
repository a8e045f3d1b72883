package console

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/take"
)

// review is a survey, with what the page needs to ask for pictures.
type review struct {
	*frames.Report
	// Takes is set if the shot has any in the snapshot. It then has the verdict, and the survey only shows the frames.
	Takes    *take.Review       `json:"takes"`
	Files    []map[int64]string `json:"files"`    // For each sequence, the inodes by frame number.
	Pictures bool               `json:"pictures"` // The tool that makes them is installed.
}

func (c *console) review(ctx context.Context, s subject) (any, error) {
	if err := s.checkUnambiguous(ctx, s.dir, s.Snapshot); err != nil {
		return nil, err
	}
	// This comes first: a snapshot that is being deleted seems to have no takes, and then its survey fails.
	takes, err := reviewTakes(ctx, s, s.OwnName(), maxSurveyed, unpaced)
	if err != nil {
		return nil, err
	}
	report, err := survey(ctx, s)
	if err != nil {
		return nil, err
	}
	for i, note := range report.Notes {
		report.Notes[i] = strings.TrimSuffix(note, frames.SinceAdvice) // The console has no such option.
	}
	r := review{Report: report, Takes: takes, Pictures: c.gallery.tool != nil}
	for _, sequence := range report.Sequences {
		files := map[int64]string{}
		for number, ino := range sequence.Inodes {
			files[number] = strconv.FormatUint(ino, 10)
		}
		r.Files = append(r.Files, files)
	}
	return r, nil
}

// declareRange takes what "realmfs snapshot range" does.
func declareRange(ctx context.Context, l *link, r *http.Request) (any, error) {
	if r.FormValue("path") == "" {
		return nil, errNoPath
	}
	dir, err := l.dirOf(ctx, r)
	if err != nil {
		return nil, err
	}
	value, err := frames.ParseDeclaration(r.FormValue("range"))
	if err != nil {
		return nil, problem{http.StatusBadRequest, err.Error() + "."}
	} else if value != "" {
		return nil, l.SetXattr(ctx, dir, frames.RangeAttribute, []byte(value), 0)
	}
	if err = l.RemoveXattr(ctx, dir, frames.RangeAttribute); errors.Is(err, syscall.ENODATA) {
		err = nil
	}
	return nil, err
}
