package history

import (
	"encoding/binary"
	"fmt"
	"path"
	"strconv"
	"strings"
)

// Files consist of cells that tell who wrote them, and for where, so that a
// reader can say in a few words exactly what it found:
//
//	| writer (40 bits) | call (24) | hash of both and of the cell's index (64) |
const (
	CellSize = 16
	callBits = 24
	// MaxCalls is the most that one writer may make.
	MaxCalls = 1<<callBits - 1
)

// LogName is the file to which many writers append, in each of LogDirs. Readers
// split it up: what a writer appended appears as if it were its file "W.log".
const LogName = "log"

// Dirs returns the directories that all writers share, parents first. In them,
// a name that starts with a writer's name and a dot belongs to that writer, and
// so does everything below it.
func Dirs() []string {
	return []string{".", "shot0", "shot1", "shot2", "shot3", "shot0/take", "shot1/take", "shot0/take/pass"}
}

// LogDirs returns those of Dirs that have a log.
func LogDirs() []string { return []string{"shot1/take", "shot2"} }

// WriterID tells a writer's cells from all others.
type WriterID uint64

// NewWriterID makes an id from random bits.
func NewWriterID(random uint64) WriterID { return WriterID(random>>callBits | 1) }

func (w WriterID) String() string { return fmt.Sprintf("%010x", uint64(w)) }

// Owner returns the writer to whom a path belongs, or "".
func Owner(name string) string {
	for part := range strings.SplitSeq(name, "/") {
		if writer, _, dotted := strings.Cut(part, "."); dotted && writer != "" {
			return writer
		}
	}
	return ""
}

func mix(a, b uint64) uint64 {
	x := a*0x9e3779b97f4a7c15 + b + 1
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Fill makes the bytes that a call writes, from cell index first on.
func Fill(data []byte, writer WriterID, call, first int) {
	tag := uint64(writer)<<callBits | uint64(call)
	for i := 0; i < len(data); i += CellSize {
		binary.BigEndian.PutUint64(data[i:], tag)
		binary.BigEndian.PutUint64(data[i+8:], mix(tag, uint64(first+i/CellSize)))
	}
}

// garbage stands for the call that wrote a cell which nobody wrote. Holes are 0.
const garbage = -1

// decode tells whose a cell is.
func decode(cell []byte, index int) (WriterID, int) {
	if len(cell) < CellSize {
		return 0, garbage
	}
	tag, hash := binary.BigEndian.Uint64(cell), binary.BigEndian.Uint64(cell[8:])
	if (tag != 0 || hash != 0) && hash != mix(tag, uint64(index)) {
		return 0, garbage
	}
	return WriterID(tag >> callBits), int(tag & MaxCalls)
}

// run is a stretch of cells from one call. It starts where the last one ends.
type run struct{ call, end int }

type runs []run

func (r runs) size() int {
	if len(r) == 0 {
		return 0
	}
	return r[len(r)-1].end
}

// extend grows r in place, unless it reaches end already.
func (r runs) extend(call, end int) runs {
	switch {
	case end <= r.size():
		return r
	case len(r) > 0 && r[len(r)-1].call == call:
		r[len(r)-1].end = end
		return r
	}
	return append(r, run{call, end})
}

func (r runs) resized(size int) runs {
	var out runs
	for _, old := range r {
		out = out.extend(old.call, min(old.end, size))
	}
	return out.extend(0, size)
}

func (r runs) written(call, from, to int) runs {
	out := r.resized(from).extend(call, to)
	for _, old := range r {
		out = out.extend(old.call, old.end)
	}
	return out
}

func (r runs) String() string {
	var text []byte
	for _, each := range r {
		text = fmt.Appendf(text, "%d<%d ", each.call, each.end)
	}
	return strings.TrimSuffix(string(text), " ")
}

func parseRuns(text string) runs {
	var out runs
	for field := range strings.FieldsSeq(text) {
		before, after, _ := strings.Cut(field, "<")
		call, err := strconv.Atoi(before)
		if err != nil {
			call = garbage
		}
		end, _ := strconv.Atoi(after)
		out = append(out, run{call, end})
	}
	return out
}

// Describe says what a writer's file holds. "7<100 0<150" means that call 7
// wrote the cells below 100, and that a hole follows up to 150. Call -1 stands
// for bytes that this writer never wrote there.
func Describe(data []byte, writer string) string {
	id, _ := strconv.ParseUint(writer, 16, 64)
	var out runs
	for i := 0; i*CellSize < len(data); i++ {
		author, call := decode(data[i*CellSize:], i)
		if call != 0 && author != WriterID(id) {
			call = garbage
		}
		out = out.extend(call, i+1)
	}
	return out.String()
}

// appends sums up one writer's cells in a log, in their order.
type appends struct {
	count, last int
	hash        uint64
}

func (a appends) with(call int) appends {
	return appends{a.count + 1, call, mix(a.hash, uint64(call))}
}

func (a appends) String() string { return fmt.Sprintf("%d to #%d %x", a.count, a.last, uint32(a.hash)) }

func logOf(dir, writer string) string { return path.Join(dir, writer+"."+LogName) }

// DescribeLog adds an entry for each writer that has appended to dir's log, whose
// cells all have index 0. Anything else in it shows up under the log's own name.
func DescribeLog(into map[string]Entry, dir string, data []byte) {
	found := map[WriterID]appends{}
	var order uint64
	for i := 0; i < len(data); i += CellSize {
		writer, call := decode(data[i:], 0)
		if call <= 0 {
			into[path.Join(dir, LogName)] = Entry{Data: fmt.Sprintf("nobody wrote byte %d", i)}
			continue
		}
		found[writer], order = found[writer].with(call), mix(order, uint64(writer))
	}
	for writer, all := range found {
		into[logOf(dir, writer.String())] = Entry{Data: all.String(), Stamp: uint32(order)}
	}
}
