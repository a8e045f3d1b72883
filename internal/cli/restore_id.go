package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// maxTypedID leaves room in an id for the number of a path.
const maxTypedID = 100

const repeatingHelp = `If it cannot tell whether it succeeded, as when the mount dies, it prints a command
with an --id that is safe to run on any mount. Under one id the work is done at most
once, and a repeat reports the first outcome. A script can choose the id beforehand.`

// restoreID is the id under which one command makes its rollbacks or its clone.
type restoreID struct {
	cmd   *cobra.Command
	args  []string
	text  string
	typed bool // So it may have been used before.
}

func registerRestoreID(cmd *cobra.Command) {
	cmd.Flags().String("id", "", "do it at most once under this `ID`, which must be unique in the cluster (default: a random one)")
}

func restoreIDOf(cmd *cobra.Command, args []string) (restoreID, error) {
	flag := cmd.Flag("id")
	id := restoreID{cmd, args, strings.ToLower(strings.TrimSpace(flag.Value.String())), flag.Changed}
	if !id.typed {
		id.text = strings.ToLower(rand.Text()[:16])
	} else if id.text == "" || len(id.text) > maxTypedID {
		return id, fmt.Errorf("--id needs 1 to %d bytes", maxTypedID)
	}
	return id, nil
}

// of returns the id for one of the command's paths.
func (id restoreID) of(index int) string { return fmt.Sprintf("%s/%d", id.text, index) }

// earlierRestore is what an earlier run of a command did to a path.
type earlierRestore struct {
	client.Restored
	dir string // From which its snapshots have their names.
}

// recall returns nil if nothing has been done to a path under the id. It needs neither
// the path nor the snapshot to exist any more.
func (id restoreID) recall(index int, path string) (*earlierRestore, error) {
	if !id.typed {
		return nil, nil
	}
	var done client.Restored
	subject, err := control.Subject{Dir: path}, error(syscall.ENOTDIR)
	if info, missing := os.Lstat(path); missing == nil && info.IsDir() {
		done, err = subject.Recall(id.of(index))
	}
	if errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EACCES) {
		subject = splitPath(path)
		done, err = subject.Recall(id.of(index))
	}
	switch {
	case errors.Is(err, client.ErrIDUnused):
		return nil, nil
	case err != nil:
		return nil, id.explain(err)
	}
	return &earlierRestore{done, subject.Dir}, nil
}

// checkSnapshot refuses a repeat that names another snapshot. It takes the outcome of findSource,
// and goes by the name only if that leads to no snapshot any more.
func (e *earlierRestore) checkSnapshot(name string, found client.Snapshot, err error) error {
	own := e.From.OwnName()
	switch {
	case found.Sequence == e.From.Sequence:
		return nil
	case found.Sequence != 0:
		return client.ErrIDTaken
	case !slices.ContainsFunc([]error{errNoSnapshot, os.ErrNotExist, os.ErrPermission, syscall.ENOTDIR}, func(gone error) bool { return errors.Is(err, gone) }):
		return err
	case name != own && name != fmt.Sprintf("_%s_%d", own, e.From.Dir):
		return client.ErrIDTaken
	}
	return nil
}

// await makes a request of the mount. The request cannot be cancelled, so after an
// interrupt it is left behind, and the process is about to end.
func (id restoreID) await(request func() (client.Snapshot, error)) (client.Snapshot, error) {
	var undo client.Snapshot
	done := make(chan error, 1)
	go func() {
		var err error
		undo, err = request()
		done <- err
	}()
	select {
	case err := <-done:
		return undo, id.explain(err)
	case <-id.cmd.Context().Done():
		return client.Snapshot{}, id.explain(syscall.EINTR)
	}
}

// explain says how to repeat the command, if an error leaves its outcome open.
func (id restoreID) explain(err error) error {
	if !client.IsUndecided(err) {
		return err
	}
	words := []string{id.cmd.CommandPath(), "--id", quote(id.text)}
	id.cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Name != "id" && flag.Value.String() == "true" { // All the others are switches.
			words = append(words, "--"+flag.Name)
		}
	})
	if slices.ContainsFunc(id.args, func(arg string) bool { return strings.HasPrefix(arg, "-") }) {
		words = append(words, "--")
	}
	for _, arg := range id.args {
		words = append(words, quote(arg))
	}
	return &undecidedError{err, strings.Join(words, " ")}
}

// undecidedError reports a rollback or a clone that may have happened.
type undecidedError struct {
	cause  error
	repeat string
}

func (e *undecidedError) Error() string {
	return fmt.Sprintf("it is not known whether that was done (%v). This finds out, and does it only if it was not:\n  %s", e.cause, e.repeat)
}

// failedTo words the error of a rollback or a clone. It does not call an open outcome a failure.
func failedTo(what string, err error) error {
	if undecided, ok := errors.AsType[*undecidedError](err); ok {
		return undecided
	}
	return fmt.Errorf("cannot %s: %w", what, explainRestoreError(err))
}
