package console

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// review is a survey, with what the page needs to ask for pictures.
type review struct {
	*frames.Report
	Files    []map[int64]string `json:"files"`    // For each sequence, the inodes by frame number.
	Pictures bool               `json:"pictures"` // The tool that makes them is installed.
}

func (c *console) review(ctx context.Context, s subject) (any, error) {
	report, err := survey(ctx, s)
	if err != nil {
		return nil, err
	}
	r := review{Report: report, Pictures: c.gallery.tool != nil}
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
	ino, err := strconv.ParseUint(r.FormValue("dir"), 10, 64)
	dir := client.Node{Ino: ino}
	if err != nil || !dir.IsDir() {
		return nil, syscall.ENOTDIR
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
