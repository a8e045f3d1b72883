package control

import (
	"bytes"
	"encoding/gob"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/realmfs/realmfs/client"
)

const progressEvery = 200 * time.Millisecond

// Subject is a directory in a mount, or one name in it if that is not empty.
type Subject struct{ Dir, Name string }

// watch is call, and meanwhile tells progress, unless that is nil.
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
	return call(dir, in)
}

// FindSnapshot is client.Client.FindSnapshot.
func FindSnapshot(dir, name string) (client.Snapshot, error) {
	out, err := call(dir, message{Operation: opFind, Name: []byte(name)})
	return out.Snapshot.unpack(), err
}

// Diff is client.Client.Diff. It leaves out what is in directories that the caller
// may not list.
func (s Subject) Diff(from, to uint64, progress func(names uint64)) (changes []client.Change, err error) {
	in := message{Operation: opDiff, Token: rand.Uint64(), Name: []byte(s.Name), From: from, To: to}
	if _, err := watch(s.Dir, in, progress); err != nil {
		return nil, err
	}
	var result bytes.Buffer
	for more := true; more; {
		out, err := call(s.Dir, message{Operation: opFetch, Token: in.Token, Offset: result.Len()})
		if err != nil {
			return nil, err
		}
		result.Write(out.Chunk)
		more = out.More
	}
	err = gob.NewDecoder(&result).Decode(&changes)
	return changes, err
}

// Rollback is client.Client.Rollback, for root and the directory's owner.
func (s Subject) Rollback(to uint64, progress func(names uint64)) (undo client.Snapshot, err error) {
	out, err := watch(s.Dir, message{Operation: opRollback, Token: rand.Uint64(), Name: []byte(s.Name), From: to}, progress)
	if len(out.InTheWay) > 0 {
		err = &client.InTheWay{Path: string(out.InTheWay)}
	}
	return out.Snapshot.unpack(), err
}

// Clone is client.Client.Clone. Both must be in one mount, or it gives EXDEV.
func (s Subject) Clone(from uint64, destination Subject, progress func(names uint64)) error {
	token := rand.Uint64()
	_, err := call(s.Dir, message{Operation: opOffer, Token: token, Name: []byte(s.Name), From: from})
	if err == nil {
		_, err = watch(destination.Dir, message{Operation: opClone, Token: token, Name: []byte(destination.Name)}, progress)
	}
	return err
}
