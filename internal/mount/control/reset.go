package control

import (
	"fmt"
	"strings"
)

const opReset operation = "reset"

// Reset lets the mount that serves a directory accept changes again. It returns
// a line for each file that had held the mount up, so none if it was not stuck.
func Reset(dir string) (heldUpBy []string, _ error) {
	out, err := call(dir, message{Operation: opReset})
	return strings.FieldsFunc(string(out.Chunk), func(r rune) bool { return r == 0 }), err
}

// serveReset ends each line with a zero, which no path has.
func serveReset(out *message, dir Directory) error {
	lines, err := dir.Reset()
	for i, line := range lines {
		if len(out.Chunk)+len(line) > chunkSize {
			out.Chunk = fmt.Appendf(out.Chunk, "%d more files, which the mount's log names", len(lines)-i)
			break
		}
		out.Chunk = append(append(out.Chunk, line...), 0)
	}
	return err
}
