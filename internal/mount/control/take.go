package control

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// These operations serve takes and 'realmfs who'.
const (
	opFiles         operation = "files"
	opAccept        operation = "accept"
	opSetProvenance operation = "set-provenance"
	opPinInput      operation = "pin-input"
	opChangeTake    operation = "change-take"
	opKeepsLink     operation = "keeps-link"
	opHasLosses     operation = "has-losses"
	opTasksBelow    operation = "tasks-below"
)

const (
	maxFiles = 128 // About so many fit in a reply.
	// maxFileBytes is more than one File takes in a reply.
	maxFileBytes  = 1024
	maxNamedTasks = 16
	// MaxSeen is how many files get their provenance by one message. So many fit, with the longest names.
	MaxSeen = 12
)

// File is what a take needs to know of a name in a directory.
type File struct {
	Name                  string
	Ino, Generation, Size uint64
	Mtime                 int64
	IsRegular             bool
	Unfinished            bool // It is open for writing, or its writer has died.
	Abandoned             bool // It is the latter.
	Dirty                 bool // This mount has changes to it that are not committed. The Provenance lacks those.
	client.Provenance

	Written int64 // See client.History.
}

// Seen is the contents of a file, with what is to be recorded of them.
type Seen struct {
	Name            []byte
	Ino, Generation uint64
	Provenance      client.Provenance
}

// With returns the contents that a listing has shown.
func (f File) With(p client.Provenance) Seen { return Seen{[]byte(f.Name), f.Ino, f.Generation, p} }

// takeFields is the part of a message that only these operations use.
type takeFields struct {
	IsKept bool                 `json:",omitzero"`
	Limit  int                  `json:",omitzero"`
	Seen   []Seen               `json:",omitzero"`
	Deed   client.TakeDeed      `json:",omitzero"`
	Take   client.Take          `json:",omitzero"`
	Tasks  []client.RunningTask `json:",omitzero"`
}

// TakeHost is the part of a Directory that serves takes. The functions of this file describe it.
type TakeHost interface {
	Accept([]Seen) error
	SetProvenance([]Seen) error
	PinInput() (sequence uint64, _ error)
	ChangeTake(deed client.TakeDeed, take client.Take) error
	KeepsLink(take uint64, link client.TakeLink) (bool, error)
	HasLosses(shard realm.Shard) (bool, error)
	TasksBelow(name string) (some []client.RunningTask, count int, _ error)
}

func serveTake(in message, out *message, dir Directory) (err error) {
	switch name, take := string(in.Name), in.Take; in.Operation {
	case opAccept:
		return dir.Accept(take.Seen)
	case opSetProvenance:
		return dir.SetProvenance(take.Seen)
	case opPinInput:
		out.From, err = dir.PinInput()
		return err
	case opChangeTake:
		return dir.ChangeTake(take.Deed, take.Take)
	case opKeepsLink:
		if len(take.Take.Links) != 1 {
			return syscall.EINVAL
		}
		out.Take.IsKept, err = dir.KeepsLink(take.Take.ID, take.Take.Links[0])
		return err
	case opHasLosses:
		out.GivenUp, err = dir.HasLosses(realm.Shard(in.From))
		return err
	case opTasksBelow:
		out.Take.Tasks, out.Take.Limit, err = dir.TasksBelow(name)
		out.Take.Tasks = out.Take.Tasks[:min(len(out.Take.Tasks), maxNamedTasks)]
		return err
	default:
		page, err := dir.List(name, min(max(take.Limit, 1), maxFiles))
		if err != nil {
			return err
		}
		return out.setFiles(page)
	}
}

// FileOf converts an entry that was listed with its attributes. One that has just been removed has only its name.
func FileOf(entry client.Entry) File {
	a := entry.Attr
	if a == nil {
		return File{Name: entry.Name}
	}
	return File{entry.Name, a.Node.Ino, a.Generation, a.Size, a.Mtime, entry.Type == syscall.S_IFREG, a.Writing, a.Abandoned(), a.Dirty, a.Provenance(), a.History().Written}
}

// setFiles puts a gob of each entry in the Chunk.
func (m *message) setFiles(page client.Page) error {
	var chunk bytes.Buffer
	encoder := gob.NewEncoder(&chunk)
	m.More = page.More
	for _, entry := range page.Entries {
		if chunk.Len()+maxFileBytes > chunkSize {
			m.More = true
			break
		}
		if err := encoder.Encode(FileOf(entry)); err != nil {
			return err
		}
	}
	m.Chunk = chunk.Bytes()
	return nil
}

// listFiles returns some of the entries that follow a name, in order.
func listFiles(dir *os.File, after string, limit int) (files []File, more bool, _ error) {
	return untilSettled(func() ([]File, bool, error) { return listFilesOnce(dir, after, limit) })
}

// untilSettled lists again if a file has gone while it was being listed, since a rename may have put another under its name.
func untilSettled(list func() ([]File, bool, error)) (files []File, more bool, err error) {
	const tries = 10
	for range tries {
		if files, more, err = list(); !slices.ContainsFunc(files, func(f File) bool { return f.Ino == 0 }) {
			break
		}
	}
	return files, more, err
}

func listFilesOnce(dir *os.File, after string, limit int) (files []File, more bool, _ error) {
	var out message
	in := message{Operation: opFiles, Name: []byte(after), Take: takeFields{Limit: limit}}
	if err := sendProved(dir, in, func(in message) error { return send(dir, in, &out) }); err != nil {
		return nil, false, err
	}
	for decoder := gob.NewDecoder(bytes.NewReader(out.Chunk)); ; {
		var file File
		if err := decoder.Decode(&file); errors.Is(err, io.EOF) {
			return files, out.More && len(files) > 0, nil
		} else if err != nil {
			return nil, false, err
		}
		files = append(files, file)
	}
}

// OpenDir opens a directory of a mount for the functions that take one. Its error lacks the path.
func OpenDir(base int, path string) (*os.File, error) { return openMounted(base, path) }

// AllFiles returns a directory's entries, in order.
func AllFiles(dir *os.File) (all []File, _ error) {
	for after := ""; ; after = all[len(all)-1].Name {
		files, more, err := listFiles(dir, after, maxFiles)
		if all = append(all, files...); !more {
			return all, err
		}
	}
}

// Files returns the entry for each of some names, which must be in order and not empty. That of a missing name has no Ino.
// It lists only the parts of the directory in which they lie.
func Files(dir *os.File, names []string) ([]File, error) {
	const slack = 10 // For the entries between a name and that name without its last byte.
	found := make([]File, 0, len(names))
	for after, more := "", true; len(found) < len(names) && more; {
		next := names[len(found)]
		var files []File
		var err error
		files, more, err = listFiles(dir, max(after, next[:len(next)-1]), len(names)-len(found)+slack)
		if err != nil {
			return nil, err
		}
		for _, file := range files {
			for len(found) < len(names) && names[len(found)] < file.Name {
				found = append(found, File{Name: names[len(found)]})
			}
			if len(found) < len(names) && names[len(found)] == file.Name {
				found = append(found, file)
			}
			after = file.Name
		}
	}
	for _, name := range names[len(found):] {
		found = append(found, File{Name: name})
	}
	return found, nil
}

// Accept is client.Client.Accept, for those who own the files or may write them. The mount fills in the user.
func Accept(dir *os.File, files []Seen) error { return sendAbout(dir, opAccept, files) }

// SetProvenance is client.Client.SetProvenance, for root and the files' owner.
func SetProvenance(dir *os.File, files []Seen) error { return sendAbout(dir, opSetProvenance, files) }

func sendAbout(dir *os.File, op operation, files []Seen) error {
	for some := range slices.Chunk(files, MaxSeen) {
		in := message{Operation: op, Take: takeFields{Seen: some}}
		if err := sendProved(dir, in, func(in message) error { return send(dir, in, &message{}) }); err != nil {
			return err
		}
	}
	return nil
}

// PinInput pins a directory's present state, for as long as it stays open.
func PinInput(dir *os.File) (sequence uint64, err error) {
	var out message
	err = send(dir, message{Operation: opPinInput}, &out)
	return out.From, err
}

// ChangeTake is client.Client.ChangeTake, for those who may write in the shot. The Inputs must come from PinInput, or from the take that
// it fixes. The mount finds the Guards. It leaves out the Links that are neither there now, nor kept for that take.
func ChangeTake(shot *os.File, deed client.TakeDeed, take client.Take) error {
	in := message{Operation: opChangeTake, Take: takeFields{Deed: deed, Take: take}}
	err := sendProved(shot, in, func(in message) error { return send(shot, in, &message{}) })
	if errors.Is(err, ErrOtherVersion) && len(take.Links) > 0 { // That mount's cluster is at a level that keeps none.
		take.Links = nil
		return ChangeTake(shot, deed, take)
	}
	return err
}

// KeepsLink is client.Client.KeepsLink.
func KeepsLink(shot *os.File, take uint64, link client.TakeLink) (bool, error) {
	var out message
	err := send(shot, message{Operation: opKeepsLink, Take: takeFields{Take: client.Take{ID: take, Links: []client.TakeLink{link}}}}, &out)
	if errors.Is(err, ErrOtherVersion) || errors.Is(err, errUnproved) { // A mount of level 4 takes it for a change.
		return false, nil
	}
	return out.Take.IsKept, err
}

// Tasks is client.Client.TasksBelow. A file has none.
func (s Subject) Tasks() (some []client.RunningTask, count int, _ error) {
	out, err := call(s.Dir, message{dir: s.Ino, Operation: opTasksBelow, Name: []byte(s.Name)})
	return out.Take.Tasks, out.Take.Limit, err
}

// HasLosses is client.Client.HasLosses, for any of some shards.
func HasLosses(dir *os.File, shards []realm.Shard) (bool, error) {
	for _, shard := range shards {
		var out message
		if err := send(dir, message{Operation: opHasLosses, From: uint64(shard)}, &out); err != nil || out.GivenUp {
			return out.GivenUp, err
		}
	}
	return false, nil
}

// TreeAt returns the tree below an open directory. It is good until that is closed.
func TreeAt(dir *os.File) frames.Tree { return mountedTree{live: int(dir.Fd()), dir: "."} }
