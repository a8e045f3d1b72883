package mounts

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

var (
	firstRaceSeed = flag.Uint64("races.from", 1, "the first seed of TestRandomRacesOfNamesAndWrites")
	raceSeeds     = flag.Uint64("races.count", 40, "how many seeds it plays")
)

const (
	shotsWay   = "/shows/heron/episodes/ep1/sq12/sh010"
	recordSize = 5 << 18 // A write of this size has three pieces.
)

// slots are the names among which directories are moved. The first has the working directory at the start.
var slots = []string{"/queue/job", "/queue/next", "/queue/spare", "/done/job"}

// raceRound is one shot, in which two mounts race. A seed fixes their calls, but not the order in which those meet.
// A third mount has the leases of the files at the start, and in some rounds is paused.
type raceRound struct {
	t       *testing.T
	cluster *local.Cluster
	random  *rand.Rand
	top     string // Below a mount point.

	workingDirs []*os.File
	calls       []func() error // Each is made once.
	unhindered  []func() error // So are these, which must not wait for the paused mount.
	loops       []func() error // These are repeated meanwhile.
}

//runtests:cores 4
func TestRandomRacesOfNamesAndWrites(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 3})
	for seed := *firstRaceSeed; seed < *firstRaceSeed+*raceSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &raceRound{t: t, cluster: cluster, random: rand.New(rand.NewPCG(seed, 0)), top: fmt.Sprint("/", seed)}
			r.prepare()
			r.play(r.random.IntN(4) == 0)
			r.judge()
		})
	}
}

func (r *raceRound) shot(mount int) string { return r.cluster.MountPath(mount) + r.top + shotsWay }

// soon delays a call by a few milliseconds.
func (r *raceRound) soon(what string, call func() error) func() error {
	delay := time.Duration(r.random.Int64N(int64(8 * time.Millisecond)))
	return named(what, func() error {
		time.Sleep(delay)
		return call()
	})
}

func (r *raceRound) loop(what string, call func() error) {
	r.loops = append(r.loops, named(what, call))
}

func named(what string, call func() error) func() error {
	return func() error {
		if err := call(); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		return nil
	}
}

func (r *raceRound) prepare() {
	for _, dir := range append([]string{"/assets", "/done", "/logs"}, slots...) {
		check(r.t, os.MkdirAll(r.shot(0)+dir, 0o755))
	}
	files := []string{"/logs/log", "/frame"}
	for _, name := range append(files, slots[0]+"/mine") {
		check(r.t, unix.Mknod(r.shot(0)+name, 0o644, 0))
	}
	swapper := r.random.IntN(3)
	for mount := range 2 {
		bindOver(r.t, r.shot(mount)+"/assets")
		r.addMoves(mount, mount == swapper)
		r.addSaves(mount)
		r.addWrites(mount)
	}
	for i := range 12 {
		plate := fmt.Sprint("/plates", i, "/plate")
		files = append(files, plate)
		r.addReplacement(r.shot(i%2) + plate)
	}
	r.addTruncation(r.random.IntN(2))
	snapshot := r.shot(r.random.IntN(2)) + "/.snap/review"
	r.unhindered = append(r.unhindered, r.soon("a snapshot", func() error { return unix.Mkdir(snapshot, 0o755) }))
	if r.random.IntN(3) == 0 { // They slow all else down.
		r.loops = append(r.loops, chmods(r.cluster.MountPath(r.random.IntN(2))+r.top, shotsWay)...)
	}
	for _, name := range files {
		writeAt(r.t, open(r.t, r.shot(2)+name, os.O_WRONLY), 0, "c")
	}
}

// addMoves has a mount rename and remove directories, while programs work in one of them and look at it.
func (r *raceRound) addMoves(mount int, onlySwaps bool) {
	shot := r.shot(mount)
	dir := open(r.t, shot+slots[0], unix.O_PATH)
	r.workingDirs = append(r.workingDirs, dir)
	for i := range 6 { // They keep it locked, which holds a change between its lookups and its request.
		name, fd := fmt.Sprint("frame", mount, i), int(dir.Fd())
		r.loop("a save in the working directory", func() error { return errors.Join(unix.Mknodat(fd, name, 0o644, 0), unix.Unlinkat(fd, name, 0)) })
	}
	r.loop("a look", func() error { return allow(unix.Access(shot+slots[0], unix.F_OK), syscall.ENOENT) })
	if onlySwaps {
		r.unhindered = append(r.unhindered, r.soon("a swap", func() error { return allow(exchange(shot+slots[0], shot+slots[1]), raceErrors...) }))
		return
	}
	for range 1 + r.random.IntN(4)/3 {
		one, other := shot+slots[max(0, r.random.IntN(24)-20)], shot+slots[r.random.IntN(len(slots))]
		changes := []func() error{
			func() error { return exchange(one, other) },
			func() error { return exchange(one, shot+slots[3]) },
			func() error { return unix.Rename(one, shot+slots[3]) },
			func() error { return unix.Rename(other, one) },
			func() error { return unix.Rmdir(one) },
			func() error {
				return errors.Join(allow(unix.Rename(one, shot+slots[3]), raceErrors...), unix.Mkdir(one, 0o755))
			},
		}
		change := changes[r.random.IntN(len(changes))]
		r.unhindered = append(r.unhindered, r.soon("a move", func() error { return allow(change(), raceErrors...) }))
	}
}

// raceErrors are what a change of a directory may get. ESTALE takes two races for an empty one in one call.
var raceErrors = []syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.ESTALE}

// addSaves has a mount rename files, which nothing may fail.
func (r *raceRound) addSaves(mount int) {
	shot := r.shot(mount)
	temporary := fmt.Sprint(shot, "/status.", mount)
	r.loop("a save by rename", func() error {
		return errors.Join(unix.Mknod(temporary, 0o644, 0), unix.Rename(temporary, shot+"/status"))
	})
}

// addReplacement makes a file, which is then written and at about the same moment replaced or removed.
func (r *raceRound) addReplacement(plate string) {
	check(r.t, errors.Join(os.Mkdir(path.Dir(plate), 0o755), unix.Mknod(plate, 0o644, 0), unix.Mknod(plate+".new", 0o644, 0)))
	file := open(r.t, plate, os.O_WRONLY)
	write := r.soon("a write", func() error { _, err := file.WriteString("x"); return err })
	r.calls = append(r.calls, r.soon("a late start", write)) // A write needs no walk, so it starts later.
	if r.random.IntN(2) == 0 {
		r.unhindered = append(r.unhindered, r.soon("a removal", func() error { return unix.Unlink(plate) }))
	} else {
		r.unhindered = append(r.unhindered, r.soon("a replacement", func() error { return unix.Rename(plate+".new", plate) }))
	}
}

// addWrites has a mount append a record to the log, which the first mount rotates and views, and write one over the frame.
func (r *raceRound) addWrites(mount int) {
	log, record := r.shot(mount)+"/logs/log", strings.Repeat("ab"[mount:mount+1], recordSize)
	for _, file := range []*os.File{open(r.t, log, os.O_WRONLY|os.O_APPEND), open(r.t, r.shot(mount)+"/frame", os.O_WRONLY)} {
		r.calls = append(r.calls, r.soon("a record", func() error {
			_, err := file.WriteString(record)
			return errors.Join(err, file.Close())
		}))
	}
	if mount != 0 {
		return
	}
	r.loop("a rotation", func() error { return errors.Join(unix.Rename(log, log+".1"), unix.Rename(log+".1", log)) })
	for _, name := range []string{log, log + ".1"} {
		r.loop("a view", func() error { return allow(openAndClose(unix.AT_FDCWD, name, os.O_RDONLY), syscall.ENOENT) })
	}
}

func (r *raceRound) addTruncation(mount int) {
	frame := r.shot(mount) + "/frame"
	file := open(r.t, frame, os.O_WRONLY)
	routes := []func() error{
		func() error { return file.Truncate(0) },
		func() error { return os.Truncate(frame, 0) },
		func() error { time.Sleep(300 * time.Millisecond); return os.Truncate(frame, 0) }, // By then a write may count as waiting.
		func() error { return openAndClose(unix.AT_FDCWD, frame, os.O_WRONLY|os.O_TRUNC) },
	}
	r.calls = append(r.calls, r.soon("a truncation", routes[r.random.IntN(len(routes))]))
}

func (r *raceRound) play(pauses bool) {
	holder := local.Node{Kind: local.Mount, Index: 2}
	if pauses {
		check(r.t, r.cluster.Pause(holder))
	}
	beside(r.t, func() (err error) {
		began := time.Now()
		for i, call := range r.calls {
			r.calls[i] = inBackground(call)
		}
		for i, call := range r.unhindered {
			r.unhindered[i] = inBackground(call)
		}
		giveUp := time.AfterFunc(14*time.Second, func() { _ = r.cluster.Resume(holder) }) // After 15 s, a write may be split.
		for _, wait := range r.unhindered {
			err = errors.Join(err, wait())
		}
		if !giveUp.Stop() && pauses {
			err = errors.Join(err, errors.New("a change of names has waited for the paused mount"))
		}
		if pauses {
			time.Sleep(600*time.Millisecond - time.Since(began))
			err = errors.Join(err, r.cluster.Resume(holder))
		}
		for _, wait := range r.calls {
			err = errors.Join(err, wait())
		}
		return err
	}, r.loops...)
}

func (r *raceRound) judge() {
	var places []string
	for _, slot := range slots {
		places = append(places, r.shot(2)+slot)
	}
	var err error
	for mount, dir := range r.workingDirs {
		err = errors.Join(err, checkWorkingDir(dir, places...), checkBind(r.shot(mount)+"/assets"))
	}
	for _, state := range []string{r.shot(2), r.shot(2) + "/.snap/review"} {
		log, logErr := os.ReadFile(state + "/logs/log")
		if logErr != nil {
			log = []byte(read(r.t, state+"/logs/log.1"))
		}
		logs, frames := []string{"c a b", "c b a"}, []string{"", "a", "b"}
		if state != r.shot(2) { // The third mount's bytes are not confirmed until it has given up the lease.
			logs, frames = append(logs, "", "c", "c a", "c b"), append(frames, "c")
		}
		if got := records(string(log)); !slices.Contains(logs, got) {
			err = errors.Join(err, fmt.Errorf("the log in %s has %q", state, got))
		}
		if got := records(read(r.t, state+"/frame")); !slices.Contains(frames, got) {
			err = errors.Join(err, fmt.Errorf("the frame in %s has %q", state, got))
		}
	}
	check(r.t, err)
}

// records names each stretch of equal bytes by its letter, if it is one whole write.
func records(data string) string {
	var all []string
	for data != "" {
		letter, rest := data[:1], strings.TrimLeft(data, data[:1])
		if size := len(data) - len(rest); size != cmp.Or(map[string]int{"c": 1}[letter], recordSize) {
			letter = fmt.Sprintf("%d×%q", size, letter)
		}
		all, data = append(all, letter), rest
	}
	return strings.Join(all, " ")
}
