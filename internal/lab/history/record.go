// Package history holds the record of what programs asked of a file system and
// what they were told, and the judge that compares such a record with the
// promises. It knows nothing of how realmfs works, and imports none of it.
//
// The record is made by package load, in which every name belongs to one
// writer, and each writer makes one call at a time. So whatever anybody reads
// must match, for each writer, the state after some prefix of that writer's
// calls, and the promises say which prefixes are allowed. A call that failed, or
// that never returned, may or may not have taken effect, at any later time. Its
// writer changes nothing more, so its history stays a single line.
// Rollbacks and clones have directories and a model of their own, in stage.go.
// So have holds, schedules, the frame check and links that race, in reel.go.
// The audit, revocation and quotas are in judge_operator.go. Reading by path, shared
// mappings and writers that wake after a fence have directories called areas, in areas.go.
//
// A record is a file of JSON lines, one [Event] each, after a line that gives
// the version. A change is written twice, before the call and after it, so a
// process that is killed leaves a record that can still be judged.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"time"
)

const header = `{"history":1}` + "\n"

// Time is nanoseconds since 1970.
type Time int64

// never is the end of a call that did not return. Adding to it is safe.
const never Time = math.MaxInt64 / 2

func (t Time) add(d time.Duration) Time { return t + Time(d) }

func (t Time) String() string {
	if t >= never {
		return "never"
	}
	return time.Unix(0, int64(t)).UTC().Format("15:04:05.000000")
}

// Kind says what an event is.
type Kind string

// A writer's calls. Each is one system call.
const (
	Open     Kind = "open"     // Path as Handle; creates the file if need be.
	Rewrite  Kind = "rewrite"  // The same, with O_TRUNC.
	OpenLog  Kind = "open-log" // The shared log of directory Path as Handle, with O_APPEND.
	Write    Kind = "write"    // Length cells at cell Offset of Handle.
	Append   Kind = "append"   // One cell to the log that is Handle.
	Truncate Kind = "truncate" // Handle to Length cells.
	Fsync    Kind = "fsync"
	Close    Kind = "close"
	Chmod    Kind = "chmod"
	Rename   Kind = "rename" // Path to To.
	Exchange Kind = "exchange"
	Link     Kind = "link"
	Unlink   Kind = "unlink"
	Mkdir    Kind = "mkdir"
	Rmdir    Kind = "rmdir"
	// Spawn runs a child that inherits the writer's descriptors and closes its copies.
	// The writer never hears what those closes return, so they confirm and report nothing.
	Spawn Kind = "spawn"
)

// Everything else.
const (
	Snapshot Kind = "snapshot" // Make snapshot Name of directory Path.
	Delete   Kind = "delete"   // Delete it.
	Review   Kind = "review"   // Read all of snapshot Name below Path: Entries.
	List     Kind = "list"     // List Path/.snap: Names, those of ancestors undecorated.
	Peek     Kind = "peek"     // Open and read the live file Path: Data.
	Readdir  Kind = "readdir"  // List the live directory Path: Names.
	Audit    Kind = "audit"    // Read the live tree, once all writers have stopped: Entries.
	Retire   Kind = "retire"   // Remove whatever writer Name left behind.
	Fault    Kind = "fault"    // Fault Name afflicts Nodes.
	Death    Kind = "death"    // Mount is sent SIGKILL after Start, and by End its last thread has gone.
	Alarm    Kind = "alarm"    // Whoever ran the cluster saw promise Name broken: Data says how.
)

// Event is one line of the record.
type Event struct {
	Kind Kind `json:"kind"`
	// Who and N pair the two lines of a change. A writer counts from 1.
	Who string `json:"who,omitempty"`
	N   int    `json:"n,omitempty"`
	// Mount names the client, and Epoch tells its processes apart.
	Mount string `json:"mount,omitempty"`
	Epoch Time   `json:"epoch,omitempty"`
	Start Time   `json:"start"`
	End   Time   `json:"end,omitempty"`
	Err   string `json:"err,omitempty"` // The errno's name, or ShortWrite.

	Stage  string `json:"stage,omitempty"` // Set in all that concerns a stage; see StagesDir.
	Small  bool   `json:"small,omitempty"` // Set in a rollback of a stage that was made small to save time.
	Reel   string `json:"reel,omitempty"`  // The same for a reel.
	Area   string `json:"area,omitempty"`  // The same for an area.
	Via    string `json:"via,omitempty"`   // How the call was made; see ViaRing.
	Path   string `json:"path,omitempty"`  // From the top of the load's tree, which is ".".
	To     string `json:"to,omitempty"`
	Name   string `json:"name,omitempty"`
	Handle int    `json:"handle,omitempty"`
	Offset int    `json:"offset,omitempty"`
	Length int    `json:"length,omitempty"`
	Taken  int    `json:"taken,omitempty"` // The count that a ShortWrite returned, in cells.
	Mode   uint32 `json:"mode,omitempty"`

	Data    string           `json:"data,omitempty"`
	Names   []string         `json:"names,omitempty"`
	Entries map[string]Entry `json:"entries,omitempty"`
	Nodes   []string         `json:"nodes,omitempty"` // meta.K, store.K, or the name of a mount.
	Detail  string           `json:"detail,omitempty"`

	// For quotas; see Tally and Grow.
	Used    Amount `json:"used,omitzero"`
	Counted Amount `json:"counted,omitzero"`
	Limit   Amount `json:"limit,omitzero"`
	Since   Time   `json:"since,omitempty"`

	// For scenarios; see judge_scenarios.go.
	Promise string   `json:"promise,omitempty"` // The id of the one that demands an answer.
	Want    []string `json:"want,omitempty"`    // The right answers, as Data or as Err.
	Flushed string   `json:"flushed,omitempty"` // A mount that has to be reachable from Since on, or any answer is right.
	ID      string   `json:"id,omitempty"`      // Of a rollback that may be repeated.
	Opened  Time     `json:"opened,omitempty"`  // When the task began that makes the call.
	Calm    bool     `json:"calm,omitempty"`    // Any answer is right while a server or the call's mount is faulted.

	// For mappings; see Lanes.
	Least []int `json:"least,omitempty"`
	Most  []int `json:"most,omitempty"`
}

// ShortWrite is the error of a write that took fewer bytes than it was given.
const ShortWrite = "short write"

// Entry is what a reader found under one name.
type Entry struct {
	Mode  uint32 `json:"m,omitempty"` // Type and permissions.
	Links int    `json:"l,omitempty"` // Of a file.
	Data  string `json:"d,omitempty"` // See Describe.
	// Stamp is a hash of what cannot be foretold but must not change in a
	// snapshot, such as times.
	Stamp uint32 `json:"s,omitempty"`
	// Sequence is that of a snapshot in a listing. After a forced recovery it needs all 64 bits.
	Sequence uint64 `json:"q,omitempty"`
}

func (e *Event) succeeded() bool { return e.Err == "" && e.End < never }

func (e *Event) String() string {
	text := string(e.Kind)
	for _, part := range []string{e.Name, e.Path, e.To} {
		if part != "" {
			text += " " + part
		}
	}
	if e.Who != "" && e.Reel == "" {
		text += fmt.Sprintf(" (%s #%d)", e.Who, e.N)
	}
	if e.Area != "" {
		text += " in " + e.Area
	}
	if e.Via != "" {
		text += " by way of " + e.Via
	}
	return fmt.Sprintf("%s on %s, %s to %s", text, e.Mount, e.Start, e.End)
}

// Recorder appends events to a file. It is safe for concurrent use.
type Recorder struct {
	opened time.Time
	mu     sync.Mutex
	file   *os.File
	err    error
}

// Create starts a new record. With durable set, it survives a power cut.
func Create(path string, durable bool) (*Recorder, error) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_EXCL | os.O_APPEND
	if durable {
		flags |= os.O_SYNC
	}
	file, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return nil, fmt.Errorf("start a record: %w", err)
	}
	_, err = file.WriteString(header)
	return &Recorder{opened: time.Now(), file: file, err: err}, nil
}

// Share returns the record's file, for a child process to pass to Join.
func (r *Recorder) Share() *os.File { return r.file }

// Join adds to the record that a parent process shares. The kernel keeps their lines apart.
func Join(file *os.File) *Recorder { return &Recorder{opened: time.Now(), file: file} }

// Now reads a clock that starts from the wall's and never steps.
func (r *Recorder) Now() Time { return Time(r.opened.UnixNano()).add(time.Since(r.opened)) }

// Add records an event. Close reports the first failure.
func (r *Recorder) Add(e *Event) {
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil && err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Close ends the record. After an error it is not fit to be judged.
func (r *Recorder) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.file.Close())
}

// ReadFiles merges records.
func ReadFiles(paths ...string) ([]*Event, error) {
	var events []*Event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		more, err := read(file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		events = append(events, more...)
	}
	return events, nil
}

// read keeps the later of a change's two lines, and drops a torn last line.
func read(from io.Reader) ([]*Event, error) {
	lines := bufio.NewReaderSize(from, 1<<20)
	if first, _ := lines.ReadString('\n'); first != header {
		return nil, errors.New("not a record of this version")
	}
	type call struct {
		who string
		n   int
	}
	var events []*Event
	begun := map[call]int{}
	for number := 2; ; number++ {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return events, nil
		}
		e := new(Event)
		if err = errors.Join(err, json.Unmarshal(line, e)); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		key := call{e.Who, e.N}
		if i, ok := begun[key]; ok && e.Who != "" {
			events[i] = e
			delete(begun, key)
			continue
		}
		if e.End == 0 {
			e.End, begun[key] = never, len(events)
		}
		events = append(events, e)
	}
}
