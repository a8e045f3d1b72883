package supervisor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// This file makes Requests a load.Supervisor.

func (Requests) Flush(dir, snapshot string, wait time.Duration) error {
	_, err := control.CreateSnapshot(dir, snapshot, wait)
	return err
}

func (Requests) Preview(dir, snapshot string) ([]byte, error) {
	to, err := control.FindSnapshot(dir, snapshot)
	if err != nil {
		return nil, err
	}
	_, fingerprint, err := control.Subject{Dir: dir}.Preview(to.Sequence, nil)
	return fingerprint, err
}

func (Requests) RollbackOnce(dir, snapshot, id string, preview []byte) (string, error) {
	to, err := control.FindSnapshot(dir, snapshot)
	if err != nil {
		return "", err
	}
	undo, err := control.Subject{Dir: dir}.Rollback(to.Sequence, control.RestoreOptions{ID: id, Expected: preview})
	return undo.Name, err
}

func (Requests) Diff(dir, from, to string) (string, error) {
	older, err := control.FindSnapshot(dir, from)
	if err != nil {
		return "", err
	}
	newer, err := control.FindSnapshot(dir, to)
	if err != nil {
		return "", err
	}
	changes, err := control.Subject{Dir: dir}.Diff(older.Sequence, newer.Sequence, nil)
	var lines []string
	for _, change := range changes {
		lines = append(lines, fmt.Sprint(change.Kind, " ", change.Path))
	}
	slices.Sort(lines)
	return strings.Join(lines, ", "), err
}

func (Requests) Verdict(dir, snapshot, frameRange string) (string, error) {
	set, err := frames.ParseSet(frameRange)
	if err != nil {
		return "", err
	}
	taken, err := control.FindSnapshot(dir, snapshot)
	if err != nil {
		return "", err
	}
	report, err := control.Survey(dir, taken, frames.Options{Range: set})
	if err != nil {
		return "", err
	}
	return string(report.Verdict), nil
}
