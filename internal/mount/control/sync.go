package control

import (
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

const (
	opSetAbandoned operation = "set-abandoned"
	opSetHistory   operation = "set-history"
	opHoldFor      operation = "hold-for"
	opReleaseFor   operation = "release-for"
)

// Entries returns what the check of frames knows of a directory and of all its names.
func Entries(dir string) (frames.Page, error) {
	return mountedTree{live: unix.AT_FDCWD}.listAll(dir)
}

func (t mountedTree) listAll(dir string) (all frames.Page, _ error) {
	for after, more := "", true; more; {
		page, err := t.List(dir, after)
		if err != nil {
			return frames.Page{}, err
		}
		if all.Dir, all.Entries, more = page.Dir, append(all.Entries, page.Entries...), page.More; len(all.Entries) > 0 {
			after = all.Entries[len(all.Entries)-1].Name
		}
	}
	return all, nil
}

// Unfinished returns the names in a directory whose files are being written, or were left by a writer that never closed them.
func Unfinished(dir string) (map[string]bool, error) {
	all, err := mountedTree{live: unix.AT_FDCWD}.listAll(dir)
	names := map[string]bool{}
	for _, entry := range all.Entries {
		if entry.Writing {
			names[entry.Name] = true
		}
	}
	return names, err
}

// SetHistory is client.Client.SetHistory, for root and the file's owner. The empty name stands for the directory.
// The error is client.ErrUnexpected if the name has another inode.
func SetHistory(dir, name string, ino uint64, history client.History) error {
	_, err := call(dir, message{Operation: opSetHistory, Name: []byte(name), From: ino, History: countsOf(history)})
	return err
}

// Cluster returns the id of the cluster that a directory is in.
func Cluster(dir string) (uint64, error) {
	out, err := call(dir, message{Operation: opCluster})
	return out.Cluster, err
}

// SetAbandoned sets client.AttrChange.Abandoned, as SetHistory sets a history.
func SetAbandoned(dir, name string, ino uint64, abandoned bool) error {
	_, err := call(dir, message{Operation: opSetAbandoned, Name: []byte(name), From: ino, Abandoned: abandoned})
	return err
}

// HoldFor is Hold in the name of another user. Only root may call it.
func HoldFor(uid uint32, dir string, s client.Snapshot) error {
	_, err := call(dir, message{Operation: opHoldFor, Holder: uid, Name: []byte(s.Name), From: s.Sequence})
	return err
}

// ReleaseFor undoes HoldFor, and leaves the holds of others.
func ReleaseFor(uid uint32, dir string, s client.Snapshot) error {
	_, err := call(dir, message{Operation: opReleaseFor, Holder: uid, Name: []byte(s.Name), From: s.Sequence})
	return err
}

// ExactDiff is Diff with client.DiffOptions.Exact. It fails with EACCES rather than leave anything out.
func (s Subject) ExactDiff(from, to uint64) ([]client.Change, error) {
	changes, _, err := s.diff(message{From: from, To: to, Exact: true}, nil)
	return changes, err
}
