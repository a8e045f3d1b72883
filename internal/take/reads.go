package take

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Each task leaves a record of what it has read, whether or not its command succeeds. The stamps of its frames lead there:
//
//	SHOT/.takes/.reads/TAKE-TASK        JSON of type reads. The names are the two ids, in 16 hexadecimal digits each.
//	SHOT/.takes/.reads/TAKE-TASK.none   Empty. The task has read nothing that can outdate it.
//
// A task that may not write there puts its record into the directory of an output, as .reads-TAKE-TASK.
// A record never changes. A task has none if it still runs, if its 'realmfs pin' was killed, if its mount has failed it,
// or if it ran under an earlier release. It may then have read all that its inputs have (unrecorded.go).

const (
	readsDir = Declarations + "/.reads"
	noReads  = ".none"
	// readsPrefix begins the name of a record in an output's directory.
	readsPrefix = ".reads-"
)

// library matches most of the numbered names that programs miss. The search for shots above each would cost many calls.
var library = regexp.MustCompile(`\.(so(\.[0-9]+)*|pyc?)$`)

// reads is what one task has read.
type reads struct {
	Files []read `json:"files,omitempty"`
	// BuildsOn has the other tasks whose files it has read, as a denoiser does, of its take and of those that this fixes.
	BuildsOn []taskID `json:"builds_on,omitempty"`
}

type taskID struct {
	Take uint64 `json:"take,string"`
	Task uint64 `json:"task,string"`
}

// read is a file that is, or may become, another take's.
type read struct {
	Path     string `json:"path"`           // From the shot.
	Version  uint64 `json:"version,string"` // 0 if it was missing.
	Accepted bool   `json:"accepted,omitempty"`
	// Undelivered says that a take had yet to deliver it. That has failed the task, whose frames a retry may skip.
	Undelivered bool `json:"undelivered,omitempty"`
	// Above is the name of the directory that a Path which leaves the shot turns down from. The shot may be moved out of that.
	Above string `json:"above,omitempty"`
}

// writer is one task.
type writer struct {
	take *Take
	task uint64
}

// record returns the path of its record, if that is in a place of its take.
func (w writer) record(place string) string {
	return fmt.Sprintf("%s%016x-%016x", place, w.take.ID, w.task)
}

// places returns what the paths of its tasks' records may begin with, the usual one first.
func (t *Take) places() []string {
	places := []string{t.home + readsDir + "/"}
	for _, dir := range t.outputDirs() {
		places = append(places, t.home+prefixOf(dir)+readsPrefix)
	}
	return places
}

// newTaskID returns an even one for a process that serves many tasks, since that may deliver a frame twice.
func newTaskID(servesMany bool) uint64 {
	if servesMany {
		return newID() - 1
	}
	return newID()
}

// version stands for a file's contents, in any snapshot, clone or copy. Stored records depend on it.
// It goes by the time of their writing only if the stamp cannot tell.
func version(f control.Opened) uint64 {
	if f.IsMissing {
		return 0
	} else if f.Receipt != 0 && !f.ByHand && f.Task%2 == 1 {
		f.Mtime = 0
	}
	return digest(fmt.Sprint(f.Take, f.Task, f.Size, f.Mtime))
}

func (f file) version() uint64 {
	return version(control.Opened{
		IsMissing: f.Ino == 0, Size: f.Size, Mtime: f.written(), TakeTask: f.Stamp.TakeTask, Receipt: f.Acceptance.Receipt, ByHand: f.Acceptance.ByHand,
	})
}

// readsOf sorts out what a task has opened. The error says that it has read, or missed, a frame that another take had yet to deliver.
func (s *Shot) readsOf(t *Take, opened []control.Opened) (r reads, undelivered error) {
	shots := map[string]Takes{s.path: s.found}
	for _, f := range opened {
		absolute := snapshotStep.ReplaceAllString(f.Path, "$1")
		way, err := filepath.Rel(s.path, absolute)
		isOwn := slices.ContainsFunc(t.history(), func(own *Take) bool { return own.declares(way) })
		switch {
		case err != nil, strings.Contains(absolute, "/"+Declarations+"/"), f.IsWriteOnly && !t.declares(way): // That may be a log.
			continue
		case f.Take == t.ID, isOwn && Takes(t.history()).withID(f.Take) != nil: // No scratch file ties a fix to what it replaces.
			r.BuildsOn = append(r.BuildsOn, taskID{f.Take, f.Task})
			continue
		case isOwn: // Or two fixes would outdate each other.
			continue
		}
		owner := t.awaitedFrom(way, f)
		isMissingFrame := f.IsMissing && !library.MatchString(way)
		if owner == "" && (f.Take != 0 && f.Receipt == 0 || isMissingFrame) {
			owner = declarerOf(absolute, shots, func(other *Take) bool { return !isMissingFrame || t.couldAwait(other) })
		}
		if owner != "" && undelivered == nil {
			undelivered = fmt.Errorf("the command has read, missed or listed %q, which take %q had not delivered when this take got its inputs: "+
				"after 'realmfs take wait' for that one, begin a new take, or a fix with --input", way, owner)
		}
		if owner != "" || f.Take != 0 || f.Receipt != 0 || isMissingFrame || filepath.IsLocal(way) && !f.IsListing {
			r.Files = append(r.Files, read{way, version(f), f.Receipt != 0, owner != "", nameAbove(s.path, way)})
		}
	}
	return r, undelivered
}

// nameAbove returns read.Above, given the shot's path. It is empty if that has too few names.
func nameAbove(shot, way string) string {
	if filepath.IsLocal(way) {
		return ""
	}
	for ; strings.HasPrefix(way, "../"); way = way[len("../"):] {
		shot = filepath.Join(shot, "..")
	}
	return strings.Trim(filepath.Base(shot), "./")
}

// couldAwait reports whether a task that misses another take's frame has missed anything. No input can have those of a later take.
func (t *Take) couldAwait(other *Take) bool { return !other.Cancelled && other.Begun.Before(t.Begun) }

// declarerOf returns the name of the newest take that declares an absolute path, or "". It takes the shots that it has looked at.
func declarerOf(file string, shots map[string]Takes, counts func(*Take) bool) string {
	for dir := filepath.Dir(file); dir != "/"; dir = filepath.Dir(dir) {
		if _, known := shots[dir]; !known {
			shots[dir] = takesAt(dir)
		}
		for _, t := range slices.Backward(shots[dir]) {
			if t.declares(file[len(dir)+1:]) && counts(t) {
				return t.Name
			}
		}
	}
	return ""
}

// recording stores a task's record while its files are being checked. It must be waited for before they are accepted.
type recording struct {
	sync.WaitGroup
	writer

	shot    *Shot
	tell    func(format string, args ...any)
	opened  []control.Opened
	isKnown bool
}

func (r *recording) note(opened []control.Opened) { r.opened, r.isKnown = opened, true }

// begin returns the error of readsOf.
func (r *recording) begin() error {
	if !r.isKnown {
		return nil
	}
	var all reads
	var undelivered error
	r.Go(func() { all, undelivered = r.shot.readsOf(r.take, r.opened) }) // The caller's thread is in the task's namespace, and sees only its views.
	r.Wait()
	r.Go(func() {
		if err := r.shot.record(r.writer, all); err != nil {
			r.tell("what the command has read cannot be recorded, so any change to a take in its inputs will outdate its frames: %v", err)
		}
	})
	return undelivered
}

// record stores a task's reads. It makes no declarations' directory, since a rollback may have removed that.
func (s *Shot) record(w writer, r reads) error {
	places := w.take.places()
	err := s.writeRecord(w.record(places[0]), r)
	if errors.Is(err, syscall.ENOENT) {
		if all, _ := s.Takes(); all.withID(w.take.ID) == nil {
			return nil
		} else if _, err = (&dirMaker{shot: s}).makeDir(readsDir); err == nil { // An earlier release has begun the take.
			err = s.writeRecord(w.record(places[0]), r)
		}
	}
	for places = places[1:]; errors.Is(err, fs.ErrPermission) && len(places) > 0; places = places[1:] {
		err = s.writeRecord(w.record(places[0]), r)
	}
	return err
}

// writeRecord needs no temporary name, since a part of the text counts as no record.
func (s *Shot) writeRecord(name string, r reads) error {
	dir, err := s.open(filepath.Dir(name), unix.O_DIRECTORY|unix.O_PATH)
	if err != nil {
		return err
	}
	defer dir.Close()
	if name = filepath.Base(name); len(r.Files)+len(r.BuildsOn) == 0 {
		return unix.Mknodat(int(dir.Fd()), name+noReads, unix.S_IFREG|0o644, 0) // That is one commit, and to open it would be three.
	}
	file, err := openBelow(dir, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL)
	if err != nil {
		return err
	}
	return errors.Join(file.Chmod(0o644), json.NewEncoder(file).Encode(r), file.Close()) // Other users judge it, whatever the umask.
}

// readRecord returns nil for one that is not whole, or that the cluster has lost.
func (s Reader) readRecord(name string) (r *reads, _ error) {
	err := s.source.ReadFile(name, func(file io.Reader) error {
		text, err := io.ReadAll(io.LimitReader(file, maxText))
		if json.Unmarshal(text, &r) != nil {
			r = nil
		}
		return err
	})
	if errors.Is(err, syscall.EIO) || errors.Is(err, frames.ErrGivenUp) {
		return nil, nil
	}
	return r, err
}

// writerOf returns the task that has made an accepted file. It has no take if a person has vouched for the file instead.
func writerOf(f file) writer {
	if f.Stamp.Take == f.take.ID && !f.Acceptance.ByHand {
		return writer{f.take, f.Stamp.Task}
	}
	return writer{}
}
