package frames

import (
	"fmt"
	"strconv"
	"strings"
)

// Output is a path in which each run of # is a frame's number, padded to that length. As with printf, a minus counts as a digit.
type Output string

// Path returns that of a frame.
func (o Output) Path(frame int64) string { return o.format("%0*d", frame) }

// OtherPath is Path for a program that pads the digits and then adds the minus, as Blender does.
func (o Output) OtherPath(frame int64) string { return o.format("%.*d", frame) }

func (o Output) format(verb string, frame int64) string {
	var path []byte
	for rest := string(o); ; {
		i := strings.IndexByte(rest, '#')
		if i < 0 {
			return string(append(path, rest...))
		}
		after := strings.TrimLeft(rest[i:], "#")
		path, rest = fmt.Appendf(append(path, rest[:i]...), verb, len(rest)-i-len(after), frame), after
	}
}

// Has reports whether a path is that of any frame.
func (o Output) Has(path string) bool {
	_, found := o.Frame(path)
	return found
}

// Frame undoes Path and OtherPath.
func (o Output) Frame(path string) (_ int64, found bool) {
	prefix, _, _ := strings.Cut(string(o), "#")
	rest, found := strings.CutPrefix(path, prefix)
	for end := len(rest) - len(strings.TrimLeft(rest, "-0123456789")); found && end > 0; end-- { // Other digits may follow the number.
		if frame, err := strconv.ParseInt(rest[:end], 10, 64); err == nil && (o.Path(frame) == path || frame < 0 && o.OtherPath(frame) == path) {
			return frame, true
		}
	}
	return 0, false
}
