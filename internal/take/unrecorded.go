package take

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
)

// A task that has left no record may have read any file of its inputs. Its frames stand only
// if the declarations and the files' times show that no other take has changed any of those.

// whyMayBeOutdated returns "" if they do.
func (t *tree) whyMayBeOutdated(ctx context.Context, reader *Take) (string, error) {
	for _, input := range reader.Inputs {
		at := path.Join(reader.home, input.Path)
		if strings.Trim(at, "./") == "" || strings.HasPrefix(t.held, prefixOf(at)) { // It is around all that can be seen.
			at = path.Clean(t.held)
		} else if !t.holds(at) {
			continue
		}
		if err := t.loadAbove(prefixOf(at)); err != nil {
			return "", err
		}
		source, err := t.changedIn(ctx, reader, input, prefixOf(at))
		if err != nil {
			return "", err
		} else if source != "" {
			return fmt.Sprintf("what it has read was not recorded, and its input %q may not have take %q as that is now", input.Path, source), nil
		}
	}
	return "", nil
}

// changedIn returns the name of a take that has, or may have, changed in an input since that was pinned, or "".
func (t *tree) changedIn(ctx context.Context, reader *Take, input Input, prefix string) (string, error) {
	pinned := reader.pinned(input)
	for _, a := range input.Awaited {
		if source := t.takes().withID(a.ID); source == nil || !source.isPeerOf(reader) {
			return a.Take, nil
		}
	}
	var listed Takes
	for i, name := range append([]string{input.Snapshot}, input.Takes...) {
		source := t.shots[reader.home].Named(name)
		if listed = append(listed, source.history()...); source == nil && i > 0 || source != nil && source.Cancelled {
			return name, nil
		}
	}
	all, own := t.takes(), reader.parts()
	for i, source := range all {
		parts := within(source.own(), prefix)
		if len(parts) == 0 || shareSequence(own, parts) || source.isMadeFrom(reader) {
			continue
		}
		replaces := slices.ContainsFunc(all[:i], func(older *Take) bool {
			return !older.Begun.After(pinned) && slices.ContainsFunc(parts, func(p part) bool { shared, _ := p.splitBy(older); return len(shared) > 0 })
		})
		isLater := source.Begun.After(pinned)
		if isLater && !replaces { // Its files were not there to be read.
			continue
		}
		since := pinned
		if input.Snapshot != "" && !slices.Contains(listed, source) && (replaces || len(listed) == 0) {
			since = cmp.Or(t.shots[reader.home].Named(input.Snapshot), &Take{Begun: time.Unix(0, 0)}).Begun // Any other snapshot may be of any age.
		}
		files, err := t.lookAtAll(ctx, parts)
		if err != nil {
			return "", err
		}
		if isBeside, err := t.ranBeside(ctx, reader, input, source, files); err != nil {
			return "", err
		} else if !isBeside && slices.ContainsFunc(files, func(f file) bool {
			return (f.isAccepted() || f.Stamp.Take == source.ID) && (source.Cancelled || isLater || f.written() > since.UnixNano())
		}) {
			return source.Name, nil
		}
	}
	return "", nil
}

// ranBeside reports whether two peers were rendered side by side, as layers are. It takes the other's files in the reader's input.
func (t *tree) ranBeside(ctx context.Context, reader *Take, input Input, other *Take, files []file) (bool, error) {
	pinned := reader.pinned(input).UnixNano()
	wasAwaited := slices.ContainsFunc(input.Awaited, func(a Awaited) bool { return a.ID == other.ID })
	hadBegun := slices.ContainsFunc(files, func(f file) bool { return f.isAccepted() && f.written() <= pinned })
	if !other.isPeerOf(reader) || hadBegun && !wasAwaited {
		return false, nil
	}
	own, err := t.lookAtAll(ctx, reader.own())
	return slices.ContainsFunc(own, func(f file) bool { return f.Stamp.Take == reader.ID && f.written() > other.Begun.UnixNano() }), err
}

// hasInputWith reports whether one has some of another take's outputs, and some of the take's own or else none.
func (t *Take) hasInputWith(other *Take, hasOwn bool) bool {
	return slices.ContainsFunc(t.Inputs, func(input Input) bool {
		prefix := prefixOf(path.Join(t.home, input.Path))
		if strings.Trim(prefix, "./") == "" { // It is around the whole tree.
			prefix = ""
		}
		return (len(within(t.own(), prefix)) > 0) == hasOwn && len(within(other.own(), prefix)) > 0
	})
}

// isMadeFrom reports whether a take has an input that is plainly for another's outputs, so that the other is not made from it.
func (t *Take) isMadeFrom(other *Take) bool { return t.hasInputWith(other, false) }

// isPeerOf reports whether each of two takes has an input around the outputs of both, such as the shot or their scene's directory.
func (t *Take) isPeerOf(other *Take) bool {
	return t.hasInputWith(other, true) && other.hasInputWith(t, true) && !t.isMadeFrom(other) && !other.isMadeFrom(t)
}

// pinned returns a time at which an input had its state. A fix may have that from the take that it fixes.
func (t *Take) pinned(input Input) time.Time {
	for t.fixed != nil && slices.ContainsFunc(t.fixed.Inputs, func(other Input) bool { return other.Sequence == input.Sequence }) {
		t = t.fixed
	}
	return t.Begun
}
