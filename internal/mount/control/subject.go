package control

import (
	"bytes"
	"encoding/gob"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
)

const progressEvery = 200 * time.Millisecond

// Subject is a directory in a mount, or one name in it if that is not empty.
type Subject struct {
	Dir, Name string
	// Ino, if set, is the directory's. Should the path lead elsewhere, the error is ErrReplaced.
	Ino uint64
}

// watch is call for work that needs a folder, and meanwhile tells progress, unless that is nil.
func watch(dir string, in message, progress func(names uint64)) (message, error) {
	var watcher sync.WaitGroup
	done := make(chan struct{})
	defer watcher.Wait()
	defer close(done)
	if progress != nil {
		watcher.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(progressEvery):
				}
				if out, err := call(dir, message{Operation: opProgress, Token: in.Token}); err == nil {
					progress(out.Names)
				}
			}
		})
	}
	return inTurn(func() (message, error) { return call(dir, in) })
}

// inTurn repeats a request for as long as the user's other commands have all her folders.
func inTurn(ask func() (message, error)) (message, error) {
	for {
		if out, err := ask(); !errors.Is(err, syscall.EAGAIN) {
			return out, err
		}
		time.Sleep(progressEvery)
	}
}

func serveFind(name string, out *message, dir Reviewer) (err error) {
	out.Snapshot.Snapshot, err = dir.FindSnapshot(name)
	ambiguous, ok := errors.AsType[*client.Ambiguous](err)
	if !ok {
		return err
	}
	for _, c := range ambiguous.Candidates[:min(len(ambiguous.Candidates), pageSize)] {
		if out.Snapshots = append(out.Snapshots, snapshot{c.Snapshot, []byte(c.Snapshot.Name)}); c.Predecessor {
			out.Predecessors++
		}
	}
	return nil
}

// FindSnapshot is Subject.FindSnapshot, for whichever directory has the path.
func FindSnapshot(dir, name string) (client.Snapshot, error) {
	return Subject{Dir: dir}.FindSnapshot(name)
}

// FindSnapshot is client.Client.FindSnapshot, for the subject's directory.
func (s Subject) FindSnapshot(name string) (client.Snapshot, error) {
	out, err := call(s.Dir, message{dir: s.Ino, Operation: opFind, Name: []byte(name)})
	if err != nil || len(out.Snapshots) == 0 {
		return out.Snapshot.unpack(), err
	}
	ambiguous := &client.Ambiguous{}
	for i, found := range out.Snapshots {
		ambiguous.Candidates = append(ambiguous.Candidates, client.Candidate{Snapshot: found.unpack(), Predecessor: i < out.Predecessors})
	}
	return client.Snapshot{}, ambiguous
}

// Diff is client.Client.Diff. It leaves out what is in directories that the caller
// may not list. It gives ENOMEM if the mount has too little memory for this user.
func (s Subject) Diff(from, to uint64, progress func(names uint64)) ([]client.Change, error) {
	changes, _, err := s.diff(message{From: from, To: to}, progress)
	if errors.Is(err, ErrUnprovedGroups) {
		err = errors.New("the mount cannot tell which directories your groups may read; run this outside any user namespace, on a writable mount, or as root")
	}
	return changes, err
}

// Preview is Diff with the live tree, for those who may roll back. It also returns the fingerprint that Rollback can expect.
func (s Subject) Preview(from uint64, progress func(names uint64)) (changes []client.Change, fingerprint []byte, err error) {
	return s.diff(message{From: from, Preview: true}, progress)
}

func (s Subject) diff(in message, progress func(names uint64)) (changes []client.Change, fingerprint []byte, err error) {
	in.dir, in.Operation, in.Token, in.Name = s.Ino, opDiff, rand.Uint64(), []byte(s.Name)
	done, err := watch(s.Dir, in, progress)
	if err != nil {
		return nil, nil, err
	}
	var result bytes.Buffer
	for more := true; more; {
		out, err := call(s.Dir, message{Operation: opFetch, Token: in.Token, Offset: result.Len()})
		if err != nil {
			return nil, nil, err
		}
		result.Write(out.Chunk)
		more = out.More
	}
	err = gob.NewDecoder(&result).Decode(&changes)
	return changes, done.Fingerprint, err
}

// RestoreOptions are those of client.RestoreOptions that a mount leaves to its caller.
type RestoreOptions struct {
	ID       string
	Expected []byte
	Progress func(names uint64)
}

// Rollback is client.Client.Rollback, for root and the directory's owner.
func (s Subject) Rollback(to uint64, options RestoreOptions) (undo client.Snapshot, err error) {
	in := message{dir: s.Ino, Operation: opRollback, Token: rand.Uint64(), Name: []byte(s.Name), From: to, ID: []byte(options.ID), Fingerprint: options.Expected}
	out, err := watch(s.Dir, in, options.Progress)
	if len(out.InTheWay) > 0 {
		err = &client.InTheWay{Path: string(out.InTheWay)}
	} else if len(out.Protected) > 0 {
		err = &client.Protected{Path: string(out.Protected)}
	}
	return out.Snapshot.unpack(), err
}

// Clone is client.Client.Clone. Both must be in one mount, or it gives EXDEV.
func (s Subject) Clone(from uint64, destination Subject, options RestoreOptions) error {
	token := rand.Uint64()
	_, err := watch(s.Dir, message{dir: s.Ino, Operation: opOffer, Token: token, Name: []byte(s.Name), From: from}, nil)
	if err == nil {
		_, err = watch(destination.Dir, message{Operation: opClone, Token: token, Name: []byte(destination.Name), ID: []byte(options.ID)}, options.Progress)
	}
	return err
}

// Recall is client.Client.Recall.
func (s Subject) Recall(id string) (client.Restored, error) {
	out, err := call(s.Dir, message{Operation: opRecall, Name: []byte(s.Name), ID: []byte(id)})
	return client.Restored{From: out.Earlier.unpack(), Undo: out.Snapshot.unpack()}, err
}

func serveRecall(in message, out *message, dir Reviewer) error {
	done, err := dir.Recall(string(in.Name), string(in.ID))
	out.Snapshot.Snapshot, out.Earlier = done.Undo, snapshot{done.From, []byte(done.From.Name)}
	return err
}
