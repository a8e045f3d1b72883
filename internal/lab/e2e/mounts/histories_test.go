package mounts

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

var (
	histories    = flag.Uint64("histories", 36, "how many random histories of a shot to play")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first of them")
	level3       = flag.String("level-3", "", "a realmfs `program` of level 3, which plays the first half of each history")
)

const framesInShot = 3

// truth is what has really happened under one frame's name. Times count steps, from 1.
type truth struct {
	written  int  // When the present contents were, or 0 if there are none that are finished.
	patched  bool // They keep bytes of earlier ones.
	exists   bool
	isKilled bool
	lost     int // When the newest finished contents were written that the name has lost.
}

// renderedShot plays random steps on a mount, and knows what they have done.
type renderedShot struct {
	*rand.Rand
	t            *testing.T
	dir, scratch string
	layout       string
	frames       [framesInShot]truth
	snapshots    [][framesInShot]truth
	step, since  int
	options      frames.Options
	binary       string
	atLevel3     bool               // Such a cluster records less, so it is spared the steps that it cannot see.
	mayCount     [framesInShot]bool // The record cannot tell, or a snapshot has what a rollback took back.
	log          []string
}

func (s *renderedShot) path(n int) string { return filepath.Join(s.dir, fmt.Sprintf(s.layout, n+1)) }

func (s *renderedShot) picture() []byte {
	var data bytes.Buffer
	picture := image.NewGray(image.Rect(0, 0, 1, 1))
	picture.Pix[0] = byte(s.step)
	check(s.t, (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&data, picture))
	return data.Bytes()
}

func (s *renderedShot) realmfs(args ...string) {
	if output, err := exec.Command(s.binary, args...).CombinedOutput(); err != nil {
		s.t.Fatalf("%q after %q: %v: %s", args, s.log, err, output)
	}
}

// becomes notes that a frame's contents give way to others, or to none.
func (s *renderedShot) becomes(n int, next truth) {
	was := s.frames[n]
	next.lost = max(was.lost, was.written)
	s.frames[n] = next
	if s.atLevel3 && was.exists {
		s.mayCount[n] = true
	}
}

func (s *renderedShot) saved(n int) { s.becomes(n, truth{written: s.step, exists: true}) }

func (s *renderedShot) writeAt(n, flags int, data []byte) {
	file, err := os.OpenFile(s.path(n), os.O_WRONLY|os.O_CREATE|flags, 0o644)
	check(s.t, err)
	for part := range slices.Chunk(data, max(1, len(data)/(1+s.IntN(2)))) {
		_, err = file.Write(part)
		check(s.t, errors.Join(err, file.Sync()))
	}
	check(s.t, file.Close())
}

func (s *renderedShot) saveThrough(n int, temporary string) {
	check(s.t, errors.Join(os.WriteFile(temporary, s.picture(), 0o644), os.Rename(temporary, s.path(n))))
	s.saved(n)
}

func (s *renderedShot) moveAway(n int, from, to string) {
	check(s.t, os.Rename(from, fmt.Sprint(to, "-", s.step, ".log")))
	s.becomes(n, truth{})
}

// shotStep is one thing that may happen to a frame, if it applies.
type shotStep struct {
	name    string
	applies func(s *renderedShot, was truth) bool
	play    func(s *renderedShot, n int)
}

func always(*renderedShot, truth) bool           { return true }
func ifPresent(_ *renderedShot, was truth) bool  { return was.exists }
func ifFinished(_ *renderedShot, was truth) bool { return was.written != 0 }
func atLevel4(s *renderedShot, was truth) bool   { return !s.atLevel3 && was.written != 0 }
func inItsOwnDir(s *renderedShot, was truth) bool {
	return was.exists && strings.Contains(s.layout, "d/")
}

var saves = []shotStep{
	{"save", always, func(s *renderedShot, n int) { s.writeAt(n, os.O_TRUNC, s.picture()); s.saved(n) }},
	{"overwrite", func(_ *renderedShot, was truth) bool { return !was.patched }, func(s *renderedShot, n int) { s.writeAt(n, 0, s.picture()); s.saved(n) }},
	{"rename over", always, func(s *renderedShot, n int) { s.saveThrough(n, filepath.Dir(s.path(n))+"/part") }},
	{"deliver", always, func(s *renderedShot, n int) { s.saveThrough(n, s.scratch+"/part") }},
}

var mishaps = []shotStep{
	{"patch", ifFinished, func(s *renderedShot, n int) {
		s.writeAt(n, 0, []byte("\x89PNG"))
		s.becomes(n, truth{written: s.step, patched: true, exists: true})
	}},
	{"append", atLevel4, func(s *renderedShot, n int) {
		s.writeAt(n, os.O_APPEND, []byte{0})
		s.becomes(n, truth{written: s.step, patched: true, exists: true})
	}},
	{"touch", atLevel4, func(s *renderedShot, n int) { check(s.t, os.Chtimes(s.path(n), time.Now(), time.Now())) }},
	{"empty", always, func(s *renderedShot, n int) { s.writeAt(n, os.O_TRUNC, nil); s.becomes(n, truth{exists: true}) }},
	{"kill", always, func(s *renderedShot, n int) {
		_ = exec.Command("bash", "-c", `exec 3>"$0"; printf PART >&3; kill -9 $$`, s.path(n)).Run() // It is meant to fail.
		s.becomes(n, truth{exists: true, isKilled: true})
	}},
	{"remove", ifPresent, func(s *renderedShot, n int) { check(s.t, os.Remove(s.path(n))); s.becomes(n, truth{}) }},
	{"put aside", ifFinished, func(s *renderedShot, n int) { s.moveAway(n, s.path(n), s.path(n)) }},
	{"rename", atLevel4, func(s *renderedShot, n int) { s.moveAway(n, s.path(n), s.dir+"/old") }},
	{"move out", atLevel4, func(s *renderedShot, n int) { s.moveAway(n, s.path(n), s.scratch+"/old") }},
	{"move out and back", ifFinished, func(s *renderedShot, n int) {
		away := s.scratch + "/" + filepath.Base(s.path(n))
		check(s.t, errors.Join(os.Rename(s.path(n), away), os.Rename(away, s.path(n))))
		s.mayCount[n] = s.mayCount[n] || slices.ContainsFunc(s.log[:len(s.log)-1], func(step string) bool { return strings.HasPrefix(step, "move out and") })
	}},
	{"remove its directory", inItsOwnDir, func(s *renderedShot, n int) {
		check(s.t, os.RemoveAll(filepath.Dir(s.path(n))))
		s.becomes(n, truth{})
	}},
	{"move its directory", func(s *renderedShot, was truth) bool { return inItsOwnDir(s, was) && !s.atLevel3 }, func(s *renderedShot, n int) {
		s.moveAway(n, filepath.Dir(s.path(n)), s.scratch+"/dir")
	}},
}

func (s *renderedShot) playOneOf(steps []shotStep, n int) {
	if chosen := steps[s.IntN(len(steps))]; chosen.applies(s, s.frames[n]) {
		s.step++
		s.log = append(s.log, fmt.Sprint(chosen.name, " ", n+1))
		check(s.t, os.MkdirAll(filepath.Dir(s.path(n)), 0o755))
		chosen.play(s, n)
	}
}

// awaitCloses waits until only the files of killed writers are unfinished.
func (s *renderedShot) awaitCloses() {
	for n, frame := range s.frames {
		labtest.Eventually(s.t, time.Minute, func() error {
			if open, _ := control.Unfinished(filepath.Dir(s.path(n))); open[filepath.Base(s.path(n))] != frame.isKilled {
				return fmt.Errorf("frame %d is in the wrong state after %q", n+1, s.log)
			}
			return nil
		})
	}
}

func (s *renderedShot) snapshot() client.Snapshot {
	s.awaitCloses()
	name := fmt.Sprint("s", len(s.snapshots))
	s.realmfs("snapshot", "create", s.dir, name)
	s.snapshots, s.log = append(s.snapshots, s.frames), append(s.log, name)
	taken, err := control.FindSnapshot(s.dir, name)
	check(s.t, err)
	return taken
}

func (s *renderedShot) rollBack() {
	to := s.IntN(len(s.snapshots))
	s.awaitCloses()
	s.realmfs("snapshot", "rollback", s.dir, fmt.Sprint("s", to), "--yes")
	for n, frame := range s.frames {
		s.mayCount[n] = s.mayCount[n] || frame != s.snapshots[to][n]
	}
	s.frames, s.log = s.snapshots[to], append(s.log, fmt.Sprint("roll back to s", to))
}

// beginJob sets --since, and most often renders every frame once.
func (s *renderedShot) beginJob() {
	s.options.Since, s.options.SinceSnapshot = time.Now(), 0
	if s.IntN(2) == 0 {
		taken := s.snapshot()
		s.options.Since, s.options.SinceSnapshot = taken.Created, taken.Sequence
	}
	s.since, s.log = s.step, append(s.log, "since")
	for _, n := range s.Perm(framesInShot)[:framesInShot-s.IntN(5)/4] {
		s.playOneOf(saves, n)
	}
}

func (s *renderedShot) play(steps int) {
	for range steps {
		switch n, dice := s.IntN(framesInShot), s.IntN(20); {
		case dice < 6:
			s.playOneOf(saves, n)
		case dice < 14:
			s.playOneOf(mishaps, n)
		case dice < 16:
			s.snapshot()
		case dice < 18:
			s.beginJob()
		case dice < 19 && len(s.snapshots) > 0:
			s.rollBack()
		case !s.atLevel3:
			s.awaitCloses()
			s.realmfs("sync", "--delete", s.dir, s.dir+".followed")
			s.log = append(s.log, "sync")
		}
	}
}

// judge demands that a check names every frame that has been written again or is old, and others only if they may count.
func (s *renderedShot) judge(dir string, options frames.Options, since int, isExact bool) frames.Verdict {
	var report *frames.Report
	labtest.Eventually(s.t, time.Minute, func() (err error) {
		report, err = control.Survey(dir, client.Snapshot{}, options)
		if err == nil && (len(report.Sequences) != 1 || len(report.Sequences[0].Open) > 0) {
			return fmt.Errorf("after %q, %s has %+v", s.log, dir, report.Sequences)
		}
		return err
	})
	found, isComplete := report.Sequences[0], true
	for n, frame := range s.frames {
		isOld := frame.written <= since
		isAgain := frame.lost > since || frame.patched && !isOld
		named, namedOld := found.Rewritten.Has(int64(n+1)), found.Old.Has(int64(n+1))
		if isAgain && !named || isOld != namedOld || named && !isAgain && isExact && !s.mayCount[n] {
			s.t.Errorf("after %q, frame %d of %s is %+v, and since step %d the check says %q", s.log, n+1, dir, frame, since, found.Faults()+"; "+found.Mixture())
		}
		isComplete = isComplete && !named && !namedOld
	}
	if report.Ready != isComplete {
		s.t.Errorf("after %q, %s is %s: %q", s.log, dir, report.Verdict, report.Faults())
	}
	return report.Verdict
}

// finish saves the frames that are lacking, and judges the shot and three copies, with and without --since.
func (s *renderedShot) finish() frames.Verdict {
	for n := range s.frames {
		for s.frames[n].written == 0 {
			s.playOneOf(saves, n)
		}
	}
	s.snapshot()
	s.realmfs("sync", s.dir, s.dir+".fresh")
	s.realmfs("sync", "--delete", s.dir, s.dir+".followed")
	check(s.t, os.Mkdir(s.dir+".mirrored", 0o755))
	for _, name := range []string{"s0", fmt.Sprint("s", len(s.snapshots)-1)} {
		s.realmfs("sync", s.dir+"/.snap/"+name, s.dir+".mirrored")
	}
	byTime := frames.Options{Since: s.options.Since}
	for suffix, isExact := range map[string]bool{"": true, ".fresh": true, ".mirrored": true, ".followed": false} {
		s.judge(s.dir+suffix, frames.Options{}, 0, isExact)
		s.judge(s.dir+suffix, byTime, s.since, isExact)
	}
	return s.judge(s.dir, s.options, s.since, true)
}

// eachShot runs a function on some of the shots at a time.
func eachShot(t *testing.T, shots []*renderedShot, do func(*renderedShot)) {
	var playing sync.WaitGroup
	for some := range slices.Chunk(shots, (len(shots)+7)/8) {
		playing.Go(func() {
			for _, s := range some {
				t.Run(filepath.Base(s.dir), func(t *testing.T) { s.t = t; do(s) })
			}
		})
	}
	playing.Wait()
}

func TestTheVerdictOnRandomHistoriesIsTrue(t *testing.T) {
	t.Parallel()
	binary := labtest.Binary(t)
	if *level3 != "" {
		binary = *level3
	}
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 1, Prepare: func(_ local.Node, cmd *exec.Cmd) { cmd.Path = binary }})
	var shots []*renderedShot
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		dir := fmt.Sprint(cluster.MountPath(0), "/seed", seed)
		s := &renderedShot{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, dir: dir, scratch: dir + ".scratch", binary: binary, atLevel3: *level3 != ""}
		s.layout = []string{"beauty.%04d.png", "%04d/beauty.png"}[seed%2]
		check(t, errors.Join(os.Mkdir(s.dir, 0o755), os.Mkdir(s.scratch, 0o755), os.WriteFile(dir+"/notes.txt", nil, 0o644)))
		s.realmfs("snapshot", "range", dir, fmt.Sprint("1-", framesInShot))
		shots = append(shots, s)
	}
	eachShot(t, shots, func(s *renderedShot) { s.play(s.IntN(10)); s.awaitCloses() })
	if *level3 != "" {
		binary = labtest.Binary(t)
		raise(t, cluster)
	}
	var verdicts sync.Map
	eachShot(t, shots, func(s *renderedShot) {
		s.binary, s.atLevel3 = binary, false
		s.play(s.IntN(6))
		verdicts.Store(s.finish(), true)
	})
	for _, verdict := range []frames.Verdict{frames.Complete, frames.Mixed, frames.Unfinished} {
		if _, seen := verdicts.Load(verdict); !seen && *histories >= 36 {
			t.Errorf("no history ended as %s", verdict)
		}
	}
}

// raise restarts every node, and finishes the upgrade.
func raise(t *testing.T, cluster *local.Cluster) {
	for _, node := range slices.Backward(cluster.Nodes()) {
		check(t, cluster.Stop(node))
	}
	check(t, cluster.Up(t.Context()))
	labtest.Eventually(t, time.Minute, func() error {
		output, err := exec.Command(labtest.Binary(t), "upgrade", "finish", "--dir", cluster.Dir).CombinedOutput()
		t.Logf("%s", output)
		return err
	})
}
