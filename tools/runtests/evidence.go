package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// mostKept bounds the failed jobs whose files are kept, since each may have a cluster's disks. The output of all is kept.
const mostKept = 20

// evidence keeps what the failed jobs of one run have left: their clusters' logs, their histories and their output.
type evidence struct {
	dir  string // It is made for the first.
	jobs int
}

// take removes what a job has left. If it is wanted, it is moved instead, and the result says where to.
func (e *evidence) take(r result, wanted bool) string {
	if r.left == "" {
		return ""
	}
	defer os.RemoveAll(r.left)
	if !wanted {
		return ""
	}
	dir, err := e.keep(r)
	if err != nil {
		fmt.Fprintln(os.Stderr, "keeping a failed job's files:", err)
	}
	return dir
}

func (e *evidence) keep(r result) (dir string, err error) {
	if e.dir == "" {
		if e.dir, err = os.MkdirTemp("", "realmfs-failed-"); err != nil {
			return "", err
		}
	}
	e.jobs++
	dir = filepath.Join(e.dir, fmt.Sprint(e.jobs))
	if err := os.Mkdir(dir, 0o755); err != nil {
		return "", err
	}
	if e.jobs <= mostKept {
		err = os.Rename(r.left, filepath.Join(dir, "files"))
	}
	return dir, errors.Join(err, os.WriteFile(filepath.Join(dir, "output"), []byte(r.repeat+"\n"+r.output), 0o644))
}
