package copier

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Action is what a copy would do to one name.
type Action string

// A directory is added or removed with all that is below it.
const (
	Add     Action = "add"
	Replace Action = "replace"
	Change  Action = "change" // Only attributes or records.
	Remove  Action = "remove"
	Leave   Action = "leave" // Only the destination has it.
)

// errPreviewed ends the work on a name whose action has been told. It is no failure.
var errPreviewed = errors.New("this is a dry run")

// Preview tells what Copy would do, in the order of the paths. It leaves out directories that would only get another time.
// It is Copy's own walk, which stops short of each change. The Copier must have been opened with Options.DryRun.
func (c *Copier) Preview(ctx context.Context, tell func(action Action, path string)) error {
	if c.destination == nil {
		tell(Add, ".")
		return nil
	}
	var mu sync.Mutex
	actions := map[string]Action{}
	(&walk{Copier: c, tell: func(action Action, path string) {
		mu.Lock()
		defer mu.Unlock()
		if actions[path] == "" {
			actions[path] = action
		}
	}}).run(ctx)
	namesOf := func(path string) []string { return strings.Split(strings.TrimPrefix(path+"/", "./"), "/") }
	for _, path := range slices.SortedFunc(maps.Keys(actions), func(a, b string) int { return slices.Compare(namesOf(a), namesOf(b)) }) {
		tell(actions[path], path)
	}
	return ctx.Err()
}

// announce comes before each action. In a preview it returns errPreviewed.
func (w *walk) announce(action Action, path string) error {
	if w.tell == nil {
		return nil
	}
	w.tell(action, path)
	return errPreviewed
}

// openForPreview returns nil for a destination that is yet to be made.
func openForPreview(destination string) (*node, error) {
	top, err := openTop(destination, unix.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // See above.
	}
	return top, err
}
