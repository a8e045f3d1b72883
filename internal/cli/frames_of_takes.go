package cli

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/take"
)

// reviewTakes is 'snapshot frames' for a shot that has takes in the snapshot. For any other it returns nil.
func reviewTakes(cmd *cobra.Command, subject control.Subject, snapshot client.Snapshot, options frames.Options) (*take.Review, error) {
	dir := subject.Dir
	live, err := take.Open(dir)
	if err != nil {
		return nil, err
	}
	defer live.Close()
	shot, err := live.In(snapshot)
	if err != nil {
		return nil, err
	}
	defer shot.Close()
	wish := take.Wish{Options: options, Snapshot: snapshot.Name}
	wish.Survey = func(options frames.Options) (*frames.Report, error) { return subject.Survey(snapshot, options) }
	wish.ShotRange = func() (string, error) { return control.FrameRuleIn(dir, snapshot, frames.RangeAttribute) }
	review, err := shot.Review(cmd.Context(), wish)
	if err != nil || review == nil {
		return nil, err
	}
	// It was opened by its name. If it still has that, it has had it all along.
	if now, err := (control.Subject{Dir: dir}).FindSnapshot(snapshot.Name); err != nil || now.Sequence != snapshot.Sequence {
		return nil, errors.Join(err, errors.New("the snapshot lost its name during the check"))
	}
	return review, nil
}

// printReview returns the verdict too.
func printReview(cmd *cobra.Command, review *take.Review, name string, asJSON bool) (err error) {
	if asJSON {
		err = printJSON(cmd, review)
	} else {
		for _, status := range review.Takes {
			err = errors.Join(err, printTake(cmd.OutOrStdout(), status))
		}
		for _, fault := range review.Faults {
			cmd.Printf("But %s.\n", printable(fault))
		}
		for _, other := range review.LeftOut {
			cmd.Printf("Left out: take %s, which has other outputs.\n", other)
		}
		if review.Safe {
			cmd.Println("Safe to review.")
		}
	}
	if err == nil && !review.Safe {
		return verdict{fmt.Errorf("snapshot %q is not safe to review", name)}
	}
	return err
}

// findUnsafeShot keeps a directory from being called complete if a shot in it, or around it, has a take that
// says otherwise. It returns that shot's review, or nil, and its path.
func findUnsafeShot(cmd *cobra.Command, dir string, snapshot client.Snapshot, report *frames.Report) (*take.Review, string, error) {
	shots, err := shotsAround(dir, snapshot)
	if err != nil {
		return nil, "", err
	}
	for _, below := range report.Shots {
		shots[dir+"/"+path.Join(realm.SnapDir, snapshot.EntryName(), below)] = shotPlace{}
	}
	for _, at := range slices.Sorted(maps.Keys(shots)) {
		shot, err := take.Open(at)
		if err != nil {
			return nil, "", err
		}
		review, err := shot.Review(cmd.Context(), take.Wish{Snapshot: shots[at].snapshot})
		if shot.Close(); err != nil {
			return nil, "", err
		} else if review != nil && review.HasProblemIn(shots[at].prefix) {
			return review, at, nil
		}
	}
	return nil, "", nil
}

// shotPlace is how a directory that is checked lies in a shot. It is zero if it has the whole shot.
type shotPlace struct {
	prefix   string // The way down to it, and a slash.
	snapshot string // What the shot calls the snapshot.
}

// shotsAround returns the paths in a snapshot of the directories above one.
func shotsAround(dir string, snapshot client.Snapshot) (map[string]shotPlace, error) {
	shots := map[string]shotPlace{}
	resolved, err := workdir.Resolve(dir)
	for above := path.Dir(resolved); err == nil && above != "/"; above = path.Dir(above) {
		name := snapshot.Name
		if identify(above).Ino == snapshot.Dir {
			name = snapshot.OwnName()
		}
		same, err := (control.Subject{Dir: above}).FindSnapshot(name)
		if err != nil || same.Sequence != snapshot.Sequence {
			break // The snapshot does not hold it, or the caller may not read it.
		}
		shots[path.Join(above, realm.SnapDir, same.EntryName())] = shotPlace{resolved[len(above)+1:] + "/", same.Name}
	}
	return shots, err
}
