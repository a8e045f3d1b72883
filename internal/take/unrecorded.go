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

// whyMayBeOutdated returns "" if they do, and follows those files to their tasks.
func (q *inquiry) whyMayBeOutdated(ctx context.Context, reader *Take) (string, error) {
	for _, input := range reader.Inputs {
		at := path.Join(reader.home, input.Path)
		if strings.Trim(at, "./") == "" || strings.HasPrefix(q.held, prefixOf(at)) { // It is around all that can be seen.
			at = path.Clean(q.held)
		} else if !q.holds(at) {
			continue
		}
		if err := q.loadAbove(prefixOf(at)); err != nil {
			return "", err
		}
		source, err := q.changedIn(ctx, reader, input, prefixOf(at))
		if err != nil {
			return "", err
		} else if source != "" {
			return fmt.Sprintf("what it has read was not recorded, and its input %q may not have take %q as that is now", input.Path, source), nil
		}
	}
	return "", nil
}

// changedIn returns the name of a take that has, or may have, changed in an input since that was pinned, or "".
func (q *inquiry) changedIn(ctx context.Context, reader *Take, input Input, prefix string) (string, error) {
	pinned := reader.pinned(input)
	for _, a := range input.Awaited {
		if source := q.takes().withID(a.ID); source == nil || !source.isPeerOf(reader) {
			return a.Take, nil
		}
	}
	var listed Takes
	for i, name := range append([]string{input.Snapshot}, input.Takes...) {
		source := q.shots[reader.home].Named(name)
		if listed = append(listed, source.history()...); source == nil && i > 0 || source != nil && source.Cancelled {
			return name, nil
		}
	}
	all, own := q.takes(), reader.parts()
	for i, source := range all {
		parts := within(source.own(), prefix)
		if len(parts) == 0 || shareSequence(own, parts) || source.isMadeFrom(reader) && !reader.isMadeFrom(source) {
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
			since = cmp.Or(q.shots[reader.home].Named(input.Snapshot), &Take{Begun: time.Unix(0, 0)}).Begun // Any other snapshot may be of any age.
		}
		files, err := q.lookAtAll(ctx, parts)
		if err != nil {
			return "", err
		}
		if !replaces && reader.ranBeside(source, input, files) {
			continue
		} else if slices.ContainsFunc(files, func(f file) bool {
			return (f.isAccepted() || f.Stamp.Take == source.ID) && (source.Cancelled || isLater || f.written() > since.UnixNano())
		}) {
			return source.Name, nil
		}
		for _, f := range files {
			if f.isAccepted() {
				q.follow(writer{take: reader}, writerOf(f))
			}
		}
	}
	return "", nil
}

// ranBeside reports whether a peer was still being rendered when a take got an input, as layers are. It takes the peer's files in that.
func (t *Take) ranBeside(other *Take, input Input, files []file) bool {
	pinned := t.pinned(input).UnixNano()
	wasAwaited := slices.ContainsFunc(input.Awaited, func(a Awaited) bool { return a.ID == other.ID })
	return other.isPeerOf(t) && (wasAwaited || !slices.ContainsFunc(files, func(f file) bool { return f.isAccepted() && f.written() <= pinned }))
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
