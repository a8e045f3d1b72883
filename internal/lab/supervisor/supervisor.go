// Package supervisor makes, for a recorded load, the requests that no plain system call
// makes. It asks a mount as "realmfs snapshot" does, since a load may start no process
// and the judge's packages import nothing of what they judge. It keeps no state.
package supervisor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Requests is a load.Restorer and a load.Keeper.
type Requests struct{}

func (Requests) Rollback(dir, name, snapshot string) (string, error) {
	to, err := control.FindSnapshot(dir, snapshot)
	if err != nil {
		return "", err
	}
	undo, err := control.Subject{Dir: dir, Name: name}.Rollback(to.Sequence, control.RestoreOptions{})
	return undo.Name, err
}

func (Requests) Clone(dir, name, snapshot, toDir, toName string) error {
	from, err := control.FindSnapshot(dir, snapshot)
	if err != nil {
		return err
	}
	return control.Subject{Dir: dir, Name: name}.Clone(from.Sequence, control.Subject{Dir: toDir, Name: toName}, control.RestoreOptions{})
}

func (Requests) Snapshots(dir string) (map[string]history.Entry, error) {
	all, err := control.Snapshots(dir)
	own := map[string]history.Entry{}
	for _, s := range all {
		entry := history.Entry{Sequence: s.Sequence}
		if s.Held {
			entry.Data = history.IsHeld
		}
		if !strings.HasPrefix(s.Name, "_") {
			own[s.Name] = entry
		}
	}
	return own, err
}

func (Requests) Hold(dir, snapshot string) error {
	_, err := control.Hold(dir, client.Snapshot{Name: snapshot})
	return err
}

func (Requests) Release(dir, snapshot string) error {
	_, err := control.Release(dir, client.Snapshot{Name: snapshot})
	return err
}

func (Requests) Size(dir string) (history.Amount, error) {
	sizes, err := control.Sizes(dir, false)
	return history.Amount{Bytes: sizes.Total.Bytes, Files: sizes.Total.Files + sizes.Total.Dirs}, err
}

func (Requests) Frames(dir, snapshot string) (map[string]history.Entry, error) {
	taken, err := control.FindSnapshot(dir, snapshot)
	if err != nil {
		return nil, err
	}
	report, err := control.Survey(dir, taken, frames.Options{NamesOnly: true}) // The load's frames are not images.
	if err != nil {
		return nil, err
	}
	found := map[string]history.Entry{}
	for _, s := range report.Sequences {
		for number := s.First; number <= s.Last; number++ {
			var state []string
			if s.Empty.Has(number) {
				state = append(state, history.IsEmpty)
			}
			if s.Open.Has(number) {
				state = append(state, history.IsOpen)
			}
			if !s.Missing.Has(number) {
				found[strings.Replace(s.Path, "####", fmt.Sprint(number), 1)] = history.Entry{Data: strings.Join(state, " ")}
			}
		}
	}
	return found, nil
}

func (Requests) Schedule(dir, name string, every time.Duration, keep int) error {
	_, err := control.AddSchedule(dir, client.Schedule{Name: name, Every: every, Last: uint32(keep)})
	return err
}

func (Requests) IsScheduled(dir, name string) (bool, error) {
	all, err := control.Schedules(dir)
	return slices.ContainsFunc(all, func(s client.Schedule) bool { return s.Name == name }), err
}

func (Requests) Unschedule(dir, name string) error {
	all, err := control.Schedules(dir)
	if i := slices.IndexFunc(all, func(s client.Schedule) bool { return s.Name == name }); i >= 0 {
		return control.RemoveSchedule(dir, all[i].ID)
	}
	return err
}

func (Requests) SetQuota(dir string, limit history.Amount) error {
	return control.SetQuota(dir, limit.Bytes, limit.Files)
}

func (Requests) Quota(dir, of string) (used, limit history.Amount, _ error) {
	quotas, err := control.Quotas(dir)
	for _, q := range quotas {
		if strings.HasSuffix(q.Path, "/"+of) {
			return history.Amount{Bytes: q.UsedBytes, Files: q.UsedFiles}, history.Amount{Bytes: q.Bytes, Files: q.Files}, nil
		}
	}
	return used, limit, err
}
