// Package control lets a command that has only a path talk to the mount that
// serves it. A message is an ioctl on an open directory, so the kernel finds the
// mount and vouches for the caller. Nothing is stored.
//
// The ioctl's one buffer carries the request there and the reply back:
//
//	| JSON | zeros, up to bufferSize |
//
// The ioctl's number never changes, and neither does the meaning of a field. A mount refuses a request
// with an operation or a field that it does not know, so a new field must be omitted while it is zero.
package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

const (
	bufferSize = 16000 // An ioctl's number has 14 bits for it.
	pageSize   = 24    // So many snapshots fit, with the longest names.

	ioctlType = 0xe7
	// Ioctl is _IOWR(ioctlType, 7, [bufferSize]byte). Earlier releases had lower numbers.
	Ioctl = 3<<30 | bufferSize<<16 | ioctlType<<8 | 7
)

var (
	// ErrNotMounted means that no realmfs mount serves a path.
	ErrNotMounted = errors.New("not a directory in a realmfs mount")
	// ErrReplaced means that a path no longer leads to the directory of its Subject.
	ErrReplaced = errors.New("another directory has taken its place meanwhile, and was left alone")
	// ErrOtherVersion means that the mount is of another release.
	ErrOtherVersion = errors.New("the mount and this command speak different versions of their protocol: " +
		"use the realmfs that made the mount, or mount again with this one")
)

// Admit returns 0 for this package's ioctl, and otherwise what a mount answers.
func Admit(ioctl uint32) syscall.Errno {
	switch {
	case ioctl == Ioctl:
		return 0
	case byte(ioctl>>8) == ioctlType:
		return syscall.EPROTONOSUPPORT
	}
	return syscall.ENOTTY
}

type operation string

const (
	opCreate   operation = "create"
	opList     operation = "list"
	opCounters operation = "counters"
	opCluster  operation = "cluster"
)

// changes lists the operations that only read, so that a new one needs a writable mount by default.
func (op operation) changes() bool {
	return !slices.Contains(taskOperations, op) && !slices.Contains([]operation{
		opList, opCounters, opCluster, opReset, opFind, opDiff, opOffer, opProgress, opFetch,
		opNextSchedule, opExclusive, opEntries, opFrameRule, opKeptRule, opListPast, opProbe, opGivenUp, opQuotas, opQuotasBelow,
		opWarm, opRemount, opSizes, opOnlyInSnapshots, opExclusiveTogether, opStopReceiving,
		opFiles, opPinInput, opKeepsLink, opHasLosses, opTasksBelow,
	}, op)
}

// message is a request or a reply. Each operation uses a few of its fields. Names
// travel as bytes, since JSON would mend those that are not UTF-8.
type message struct {
	dir uint64 // If set, it is sent only to the directory with this inode.

	Operation operation
	Proof     uint64 // The token of the caller's claims.
	Name      []byte // Of a snapshot, or in the directory.
	More      bool   // The reply is a page, and not the last.

	Flush     time.Duration
	After     uint64   // List the snapshots with a higher sequence.
	Snapshot  snapshot `json:",omitzero"`
	Snapshots []snapshot
	// The Snapshots that answer opFind are the candidates for an ambiguous name. So many
	// of them, which come first, are predecessors.
	Predecessors int
	Counters     *client.Counters

	// For the Desk.
	Token     uint64
	From, To  uint64 // Sequences.
	Offset    int
	Chunk     []byte
	Names     uint64
	InTheWay  []byte
	Protected []byte

	// For rollbacks and clones.
	ID          []byte   `json:",omitzero"`
	Preview     bool     `json:",omitzero"` // A diff is to come with its fingerprint.
	Fingerprint []byte   `json:",omitzero"`
	Earlier     snapshot `json:",omitzero"` // The one that was restored under the id.

	// For sync and mirror.
	Origin    uint64 `json:",omitzero"`
	Exact     bool   `json:",omitzero"`
	Reserves  bool   `json:",omitzero"`
	Abandoned bool   `json:",omitzero"`
	Holder    uint32 `json:",omitzero"`
	History   counts `json:",omitzero"`
	Cluster   uint64 `json:",omitzero"`
	Within    Within `json:",omitzero"` // Also for purge.

	Numbers  []uint64        // Sequences, or their bytes.
	Schedule client.Schedule `json:",omitzero"`
	Path     []byte          // The schedule's, as is the pattern.
	Pattern  []byte
	Entries  []byte       // For the directory, and then each entry: | listedStat | length of the name | name |
	Quota    client.Quota `json:",omitzero"` // The limits to set, or in Dir where to go on.
	Quotas   []quota
	GivenUp  bool `json:",omitzero"`

	// Removals has a listedCounts for each of the Entries, if the request was WithRemovals.
	WithRemovals bool   `json:",omitzero"`
	Removals     []byte `json:",omitzero"`
	Left         []byte `json:",omitzero"` // Has a 1 for each of the Entries that is abandoned. Mounts of level 3 do not tell.
	Saves        []byte `json:",omitzero"` // Has the History.Saves of each, beside Removals. Those of level 3 send real counts instead.

	Subdirs int       `json:",omitzero"` // How many of their sizes to give.
	Sizes   []dirSize `json:",omitzero"` // The directory's own comes first.

	Take      takeFields `json:",omitzero"`
	Task      taskFields `json:",omitzero"`
	Remounted *Remounted `json:",omitzero"`
}

type snapshot struct {
	client.Snapshot
	Name []byte
}

func (s snapshot) unpack() client.Snapshot {
	s.Snapshot.Name = string(s.Name)
	return s.Snapshot
}

// Directory is the mount's side: an open directory, as its caller may use it.
type Directory interface {
	// UseProof gives the caller the groups that were proved under a token. It reports
	// whether the way to this directory was proved to be writable.
	UseProof(token uint64) (writable bool)
	CreateSnapshot(name string, options client.SnapshotOptions) (client.Snapshot, error)
	Snapshots(after uint64, limit int) (page []client.Snapshot, more bool, err error)
	Counters() client.Counters
	Cluster() uint64
	Reset() (heldUpBy []string, err error)
	Remount(token uint64, process uint32) Remounted
	Drafter
	Recipient
	Remover
	Reviewer
	Keeper
	Sizer
	TaskHost
	TakeHost
}

// Serve answers one message.
func (d *Desk) Serve(request, answer []byte, dir Directory) (err error) {
	var in, out message
	if decode(request, &in) != nil || in.Operation == "" || in.Flush < 0 || len(in.Numbers) > maxSequences {
		return syscall.EINVAL
	}
	if hasUnknownField(request) {
		return syscall.EPROTONOSUPPORT
	}
	if writable := dir.UseProof(in.Proof); !writable && in.Operation.changes() {
		return errUnproved
	}
	switch name := string(in.Name); in.Operation {
	case opCreate:
		out.Snapshot.Snapshot, err = dir.CreateSnapshot(name, client.SnapshotOptions{Flush: in.Flush, Origin: in.Origin})
	case opDraft:
		out.Snapshot.Snapshot, err = dir.Draft(in.Flush)
	case opNameDraft:
		out.Snapshot.Snapshot, err = dir.NameDraft(name)
	case opReceive:
		err = serveReceive(in, &out, dir)
	case opStopReceiving:
		dir.StopReceiving()
	case opFind:
		err = serveFind(name, &out, dir)
	case opRecall:
		err = serveRecall(in, &out, dir)
	case opDelete:
		err = dir.DeleteSnapshot(name, in.From)
	case opHold:
		out.Snapshot.Snapshot, err = dir.Hold(name, in.From)
	case opRelease:
		out.Snapshot.Snapshot, err = dir.Release(name, in.From)
	case opHoldFor, opReleaseFor:
		err = dir.SetHoldOf(in.Holder, name, in.From, in.Operation == opHoldFor)
	case opList, opListPast:
		err = serveList(in, &out, dir)
	case opCounters:
		out.Counters = new(dir.Counters())
	case opCluster:
		out.Cluster = dir.Cluster()
	case opReset:
		err = serveReset(&out, dir)
	case opRemount:
		out.Remounted = new(dir.Remount(in.Token|1, uint32(in.From)))
	case opExclusive:
		out.Numbers, err = dir.Exclusive(in.Numbers)
	case opEntries:
		var page client.Page
		if page, err = dir.List(name, maxEntries); err == nil {
			err = out.setEntries(page, in.WithRemovals)
		}
	case opRemoveFiles, opRemoveDir, opReplace, opDeleteBelow:
		err = serveRemoval(in, &out, dir)
	case opSetAbandoned:
		err = dir.SetAbandoned(name, in.From, in.Abandoned)
	case opSetHistory:
		err = dir.SetHistory(name, in.From, in.History.history(time.Now().UnixNano()))
	case opWarm:
		err = serveWarm(in, &out, dir)
	case opGivenUp:
		out.GivenUp, err = dir.GivenUp(name)
	case opProbe:
		err = dir.Probe(name, in.From)
	case opFrameRule, opKeptRule:
		out.Chunk, err = dir.FrameRule(name, in.From, in.To, in.Operation == opKeptRule)
		out.Chunk = out.Chunk[:min(len(out.Chunk), maxRule)]
	case opAddSchedule, opRemoveSchedule, opNextSchedule:
		err = serveSchedules(in, &out, dir)
	case opSetQuota, opQuotas, opQuotasBelow:
		err = serveQuotas(in, &out, dir)
	case opSizes, opOnlyInSnapshots, opExclusiveTogether:
		err = serveSizes(in, &out, dir)
	case opDiff, opRollback, opOffer, opClone:
		err = d.work(folderKey{dir.UID(), in.Token}, in, &out, dir)
	case opUnwatch, opBeginLaunch, opEndLaunch, opBeginTask, opSetPlan, opPin, opUseInput, opNewView, opAddToView, opAnnounce, opNoteTask, opMapGroups, opEndTask:
		err = serveTask(in, &out, dir)
	case opOpened:
		err = serveOpened(in, &out, dir)
	case opFiles, opAccept, opSetProvenance, opPinInput, opChangeTake, opKeepsLink, opHasLosses, opTasksBelow:
		err = serveTake(in, &out, dir)
	case opProgress, opFetch:
		err = d.read(folderKey{dir.UID(), in.Token}, in, &out)
	default:
		err = syscall.EPROTONOSUPPORT
	}
	if err != nil {
		return err
	}
	out.Snapshot.Name = []byte(out.Snapshot.Snapshot.Name)
	return encode(answer, out)
}

func serveList(in message, out *message, dir Directory) error {
	list := dir.Snapshots
	if in.Operation == opListPast {
		list = func(after uint64, limit int) ([]client.Snapshot, bool, error) {
			return dir.Past(in.To, in.From, after, limit)
		}
	}
	page, more, err := list(in.After, pageSize)
	out.More = more
	for _, s := range page {
		out.Snapshots = append(out.Snapshots, snapshot{s, []byte(s.Name)})
	}
	return err
}

// CreateSnapshot takes a snapshot of a directory. If flush is not 0, reachable
// writers first get that long to commit what they have not confirmed.
func CreateSnapshot(dir, name string, flush time.Duration) (client.Snapshot, error) {
	out, err := call(dir, message{Operation: opCreate, Name: []byte(name), Flush: flush})
	if err != nil {
		return client.Snapshot{}, err
	}
	if out.Snapshot.Sequence == 0 {
		return client.Snapshot{}, ErrNotMounted
	}
	return out.Snapshot.unpack(), nil
}

// Snapshots returns those that hold a directory, oldest first.
func Snapshots(dir string) ([]client.Snapshot, error) { return snapshotsAt(unix.AT_FDCWD, dir) }

// SnapshotsAndDrafts returns those that follow a sequence.
func SnapshotsAndDrafts(dir string, after uint64) ([]client.Snapshot, error) {
	return listSnapshots(unix.AT_FDCWD, dir, message{Operation: opListPast, After: after})
}

func snapshotsAt(base int, dir string) ([]client.Snapshot, error) {
	return listSnapshots(base, dir, message{Operation: opList})
}

func listSnapshots(base int, dir string, in message) (all []client.Snapshot, _ error) {
	for {
		var out message
		if err := exchange(base, dir, in, &out); err != nil {
			return nil, err
		}
		for _, s := range out.Snapshots {
			all, in.After = append(all, s.unpack()), s.Sequence
		}
		if !out.More {
			return all, nil
		}
	}
}

// Counters returns the counters of the mount that serves a directory.
func Counters(dir string) (client.Counters, error) {
	out, err := call(dir, message{Operation: opCounters})
	if err != nil {
		return client.Counters{}, err
	}
	if out.Counters == nil {
		return client.Counters{}, ErrNotMounted
	}
	return *out.Counters, nil
}

func call(dir string, in message) (out message, err error) {
	err = exchange(unix.AT_FDCWD, dir, in, &out)
	return out, err
}

// openAt takes a path from a directory's descriptor. Its error lacks the path, which the caller knows.
func openAt(base int, path string, flags int) (*os.File, error) {
	for {
		fd, err := unix.Openat(base, path, flags|unix.O_CLOEXEC, 0)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if !errors.Is(err, syscall.EINTR) {
			return nil, err
		}
	}
}

// openMounted opens a directory for send.
func openMounted(base int, dir string) (*os.File, error) {
	file, err := openAt(base, dir, os.O_RDONLY|syscall.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	// Another file system might give the ioctl's number a meaning of its own.
	var fs unix.Statfs_t
	if err = unix.Fstatfs(int(file.Fd()), &fs); err == nil && fs.Type != unix.FUSE_SUPER_MAGIC {
		err = ErrNotMounted
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func exchange(base int, dir string, in message, out *message) error {
	file, err := openMounted(base, dir)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := checkIdentity(file, in.dir); err != nil {
		return err
	}
	return sendProved(file, in, func(in message) error { return send(file, in, out) })
}

func sendProved(dir *os.File, in message, send func(message) error) error {
	for {
		var readOnly error
		in.Proof, readOnly = prove(dir, in.Operation.changes())
		switch err := send(in); {
		case !errors.Is(err, errUnproved):
			return err
		case !in.Operation.changes(): // A mount takes an operation that it does not know for a change.
			return ErrOtherVersion
		case readOnly != nil:
			return readOnly
		}
		// The mount keeps only a user's latest proofs, and her killed commands have pushed this one out.
	}
}

// checkIdentity makes sure that an open directory is the expected one, unless that is 0.
func checkIdentity(dir *os.File, ino uint64) error {
	if ino == 0 {
		return nil
	}
	var stat unix.Stat_t
	err := unix.Fstat(int(dir.Fd()), &stat)
	if err == nil && stat.Ino != ino {
		return ErrReplaced
	}
	return err
}

func send(file *os.File, in message, out *message) error {
	buffer := make([]byte, bufferSize)
	if err := encode(buffer, in); err != nil {
		return err
	}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), Ioctl, uintptr(unsafe.Pointer(&buffer[0])))
	switch {
	case errno == syscall.ENOTTY || errno == syscall.ENOSYS:
		return ErrNotMounted
	case errno == syscall.EPROTONOSUPPORT:
		return ErrOtherVersion
	case errno != 0:
		return errno
	}
	if err := decode(buffer, out); err != nil {
		return fmt.Errorf("%w: %w", ErrNotMounted, err)
	}
	return nil
}

func encode(buffer []byte, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	} else if len(text) > len(buffer) {
		return syscall.ENAMETOOLONG
	}
	clear(buffer[copy(buffer, text):])
	return nil
}

func decode(buffer []byte, value any) error {
	return json.Unmarshal(bytes.TrimRight(buffer, "\x00"), value)
}

// hasUnknownField takes a request that decodes. The field may be a later command's safeguard, which must not be ignored.
func hasUnknownField(request []byte) bool {
	decoder := json.NewDecoder(bytes.NewReader(request))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&message{}) != nil
}
