package send

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/workdir"
)

// Directories of the destination may have snapshots of their own, as the shots of a site that
// is failed back to. Those snapshots follow a rename, and keep their directory from being removed.

// renameDirs comes before the trees are compared whole, which would make each rename a copy and a removal.
// It leaves out the directories that the destination has moved itself. The comparison mends whatever it fails to do.
func (s *Send) renameDirs(ctx context.Context, changes, drift []client.Change) {
	moved, targets := suspects{}, map[string]bool{}
	for _, change := range drift {
		switch change.Kind {
		case client.Removed:
			moved[change.Path] = true
		case client.Renamed:
			moved[change.From] = true
		}
	}
	for _, change := range changes {
		targets[change.Path] = targets[change.Path] || change.Kind == client.Renamed && change.Dir && !moved.has(change.From)
	}
	needed := slices.DeleteFunc(slices.Clone(changes), func(change client.Change) bool {
		isInTheWay := change.Kind == client.Removed && !moved.has(change.Path)
		return !targets[change.Path] || change.Kind != client.Renamed && !isInTheWay
	})
	plan := planOf(needed)
	plan.NewDirs = planOf(changes).NewDirs
	_ = s.Rearrange(ctx, plan)
}

// makeAside is the copier.Options.SetAside. Its mode keeps out those whom the directories above used to.
func (s *Send) makeAside() (string, error) {
	destination, err := workdir.Resolve(s.destination)
	if err != nil {
		return "", err
	}
	aside := filepath.Join(filepath.Dir(destination), "removed-by-copy-"+client.TimeName(time.Now()))
	if clusterID, err := clusterOf(filepath.Dir(aside)); clusterID == 0 { // The destination is the top of its mount.
		return "", cmp.Or[error](err, syscall.EXDEV)
	} else if err := os.Mkdir(aside, 0o700); err != nil {
		return "", err
	}
	s.aside = aside
	return aside, nil
}
