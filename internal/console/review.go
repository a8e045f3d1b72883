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
	// Takes is take.Verdict.Review. If it is set, it has the verdict, and the survey only shows the frames.
	Takes    *take.Review       `json:"takes"`
	Files    []map[int64]string `json:"files"`    // For each sequence, the inodes by frame number.
	Pictures bool               `json:"pictures"` // The tool that makes them is installed.
}

func (c *console) review(ctx context.Context, s subject) (any, error) {
	if err := s.checkUnambiguous(ctx, s.dir, s.Snapshot); err != nil {
		return nil, err
	}
	whole, err := judged(ctx, s, unpaced)
	if err != nil {
		return nil, err
	}
	found, err := take.Judge(ctx, whole, take.Wish{Options: frames.Options{GoOn: upTo(maxSurveyed, ctx.Err)}})
	if err != nil {
		return nil, err
	}
	report := found.Report
	if found.IsShot { // That report lacks the takes' frames.
		if report, err = survey(ctx, s); err != nil {
			return nil, err
		}
	}
	for i, note := range report.Notes {
		report.Notes[i] = strings.TrimSuffix(note, frames.SinceAdvice) // The console has no such option.
	}
	r := review{Report: report, Takes: found.Review, Pictures: c.gallery.tool != nil}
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
