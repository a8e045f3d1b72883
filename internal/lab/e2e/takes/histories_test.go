package takes

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/take"
)

// This plays a render manager and some people, and holds each verdict against what the frames really are. Tasks
// are real, and are really killed. Each frame's pixels tell its take, the state of the asset, and how far it had got.

var (
	firstSeed = flag.Uint64("from", 1, "the first seed of TestHistories")
	seedCount = flag.Uint64("seeds", 12, "how many it plays")
)

const (
	renderVariable = "REALMFS_TEST_RENDER"
	frameCount     = 6
	side           = 12
)

var passes = []string{"beauty", "depth"}

// order is what one run of the renderer does.
type order struct {
	Take, Asset, Texture string // It goes on without a Texture that it cannot read.
	Style                string
	Saves                []save
	KillAt               int // The index of a save, or -1.
	MidWrite             bool
}

type save struct {
	Path, Stage string
	Frame       int
	Denoises    bool // It is made from what has its path.
}

func frameOf(take, asset, stage string, frame int) []byte {
	return picture(side, fmt.Sprintf("<%s %s %s %d>", take, asset, stage, frame))
}

func runRenderer(text string) {
	must := func(err error) {
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	}
	die := func() {
		must(syscall.Kill(os.Getpid(), syscall.SIGKILL))
		select {}
	}
	var o order
	must(json.Unmarshal([]byte(text), &o))
	asset, err := os.ReadFile(o.Asset)
	must(err)
	if _, err := os.ReadFile(o.Texture); err != nil {
		asset = []byte("magenta")
	}
	for i, s := range o.Saves {
		if i == o.KillAt && !o.MidWrite {
			die()
		}
		data, to, flags := frameOf(o.Take, string(asset), s.Stage, s.Frame), s.Path, os.O_TRUNC
		if s.Denoises {
			source, err := os.ReadFile(s.Path)
			must(err)
			if !bytes.Equal(source, data) && !bytes.Equal(source, frameOf(o.Take, string(asset), "noisy", s.Frame)) {
				data = frameOf(o.Take, string(asset), "laundered", s.Frame)
			}
		}
		switch o.Style {
		case "remove":
			_ = os.Remove(to) // It need not exist.
		case "rename":
			to += ".tmp"
		case "in place":
			flags = 0
		}
		file, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|flags, 0o644)
		must(err)
		_, err = file.Write(data[:len(data)/2])
		if must(err); i == o.KillAt {
			die()
		}
		_, err = file.Write(data[len(data)/2:])
		must(err)
		must(file.Close())
		must(os.Rename(to, s.Path))
	}
}

// history is that of one shot.
type history struct {
	*testing.T
	random      *rand.Rand
	roots       [2]string // The show, through each mount.
	kind, style string
	asset       int
	snapshots   []snapshot
	counts      map[string]int
	log         []string

	job *job // The newest.
}

// job knows what each of its files must be.
type job struct {
	name   string
	frames []int
	asset  string
	fixes  *job
}

type snapshot struct {
	name string
	job  *job
}

func TestHistories(t *testing.T) {
	t.Parallel()
	cluster, counts := start(t, local.Options{Metas: 1, Stores: 3}), map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{T: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts}
			h.roots = [2]string{fmt.Sprint(cluster.MountPath(0), "/", seed), fmt.Sprint(cluster.MountPath(1), "/", seed)}
			h.kind = []string{"plain", "layers", "skip", "checkpoint", "denoise"}[seed%5]
			h.style = []string{"truncate", "rename", "remove", "in place"}[seed%4]
			defer func() {
				if t.Failed() {
					t.Logf("a %s job that saves by %s:\n%s", h.kind, h.style, strings.Join(h.log, "\n"))
				}
			}()
			h.play()
		})
	}
	t.Log(counts)
	if *seedCount >= 12 && (counts["bad state with whole frames"] == 0 || counts["requeued"] == 0 || counts["fix"] == 0) {
		t.Errorf("the histories were too tame: %v", counts)
	}
}

func (h *history) chance(p float64) bool { return h.random.Float64() < p }

// show returns its path through one of the mounts.
func (h *history) show() string { return h.roots[h.random.IntN(2)] }

func (h *history) realmfs(env []string, args ...string) (stdout []byte, succeeded bool) {
	cmd := exec.CommandContext(h.Context(), labtest.Binary(h), args...)
	var said bytes.Buffer
	cmd.Dir, cmd.Env, cmd.Stderr = "/", append(os.Environ(), env...), &said
	stdout, err := cmd.Output()
	h.log = append(h.log, fmt.Sprint(env, args, ": ", err, " ", &said))
	return stdout, err == nil
}

func (h *history) must(args ...string) {
	if _, succeeded := h.realmfs(nil, args...); !succeeded {
		h.Fatal("a command has failed")
	}
}

func (h *history) play() {
	for _, dir := range []string{"shot", "assets", "library"} {
		check(h.T, os.MkdirAll(filepath.Join(h.roots[0], dir), 0o755))
	}
	check(h.T, os.WriteFile(h.roots[0]+"/library/texture", nil, 0o644))
	h.publish()
	for n := range 2 + h.random.IntN(2) {
		j := &job{name: fmt.Sprint("t", n), frames: []int{1, 2, 3, 4, 5, 6}}
		if first := 1 + h.random.IntN(frameCount-1); h.job != nil && h.chance(0.35) {
			j.frames, j.fixes = []int{first, first + 1}, h.job
			h.counts["fix"]++
		}
		h.begin(j)
		if h.runTasks(j) {
			h.finish()
		} else { // Nobody fixes a take that was given up.
			h.job = nil
		}
	}
}

func (h *history) publish() {
	h.asset++
	check(h.T, os.WriteFile(h.show()+"/assets/look", fmt.Append(nil, "look", h.asset), 0o644))
}

func (h *history) stepOf(pass string) string {
	switch {
	case h.kind == "layers":
		return pass
	case h.kind == "denoise" && pass == "beauty":
		return "denoise"
	}
	return ""
}

func (h *history) path(root, pass string, frame int) string {
	return fmt.Sprintf("%s/render/%s.%04d.png", root, pass, frame)
}

func span(frames []int) string { return fmt.Sprint(frames[0], "-", frames[len(frames)-1]) }

func (h *history) begin(j *job) {
	show := h.show()
	args := []string{"take", "begin", show + "/shot", j.name, "--frames", span(j.frames), "--input", show + "/assets"}
	if j.fixes != nil {
		args = append(args, "--fixes", j.fixes.name)
	}
	for _, pass := range passes {
		args = append(args, "--output", h.stepOf(pass)+"=render/"+pass+".####.png")
		for _, frame := range j.frames {
			if h.kind == "skip" { // Such a job renders nothing unless its frames are cleared away.
				_ = os.Remove(h.path(show+"/shot", pass, frame))
			}
		}
	}
	h.must(args...)
	h.job, j.asset = j, fmt.Sprint("look", h.asset)
}

func (h *history) steps() []string {
	switch h.kind {
	case "layers":
		return passes
	case "denoise":
		return []string{"", "denoise"}
	}
	return []string{""}
}

// runTasks reports false if somebody has given the job up.
func (h *history) runTasks(j *job) bool {
	for _, step := range h.steps() {
		queue := slices.Collect(slices.Chunk(j.frames, 2+h.random.IntN(2)))
		for tries := 0; len(queue) > 0 && tries < 8; tries++ {
			frames := queue[0]
			queue = queue[1:]
			if !h.task(j, step, frames, h.chance(0.2), h.chance(0.05)) || h.chance(0.05) {
				queue = append(queue, frames)
			} else if h.chance(0.1) { // A worker that was given up for lost runs it too, until it is killed.
				h.task(j, step, frames, true, false)
			}
			if h.meddle(); h.chance(0.03) {
				return false
			}
			h.judge()
		}
	}
	return true
}

func (h *history) task(j *job, step string, frames []int, isKilled, lacksTexture bool) bool {
	show := h.show()
	o := order{Take: j.name, Asset: show + "/assets/look", Texture: show + "/assets/look", Style: h.style, KillAt: -1, MidWrite: h.chance(0.3)}
	if lacksTexture {
		o.Texture = show + "/library/texture"
	}
	for _, frame := range frames {
		for _, pass := range passes {
			path, stages := h.path(show+"/shot", pass, frame), []string{"final"}
			_, err := os.Stat(path)
			switch {
			case step != "" && step != h.stepOf(pass), h.kind == "skip" && err == nil:
				continue
			case step != h.stepOf(pass):
				stages = []string{"noisy"}
			case h.kind == "checkpoint":
				stages = []string{"checkpoint", "final"}
			}
			for _, stage := range stages {
				o.Saves = append(o.Saves, save{path, stage, frame, step == "denoise"})
			}
		}
	}
	if isKilled && len(o.Saves) > 0 {
		o.KillAt = h.random.IntN(len(o.Saves))
	}
	text, err := json.Marshal(o)
	check(h.T, err)
	self, err := os.Executable()
	check(h.T, err)
	_, succeeded := h.realmfs([]string{renderVariable + "=" + string(text)},
		"pin", "--take", show+"/shot@"+j.name, "--frames", span(frames), "--step", step, "--", self)
	return succeeded
}

// meddle is what people do meanwhile. A file that they name need not exist.
func (h *history) meddle() {
	shot := h.show() + "/shot"
	anyFile := func() string { return h.path(shot, passes[h.random.IntN(2)], 1+h.random.IntN(frameCount)) }
	what := h.random.IntN(20)
	h.log = append(h.log, fmt.Sprint("meddling of kind ", what))
	switch own := slices.DeleteFunc(slices.Clone(h.snapshots), func(s snapshot) bool { return s.job != h.job }); {
	case what < 4:
		h.publish()
	case what == 4:
		_ = os.WriteFile(anyFile(), frameOf("somebody", "", "final", 1), 0o644)
	case what == 5:
		// A frame that no task has accepted has no record of its name, so none is renamed that a later task will build on.
		if h.kind != "skip" && h.kind != "denoise" {
			_ = os.Rename(anyFile(), anyFile())
		}
	case what == 6 && len(h.snapshots) > 0:
		h.realmfs(nil, "snapshot", "rollback", anyFile(), h.snapshots[h.random.IntN(len(h.snapshots))].name, "--yes")
	case what == 7 && len(own) > 0:
		h.must("snapshot", "rollback", shot, own[h.random.IntN(len(own))].name, "--yes")
		h.counts["rollback"]++
	}
}

// inspect reports whether a tree has exactly the frames of the newest job, and whether all of its frames are whole.
func (h *history) inspect(root string) (isGood, isWhole bool) {
	isGood, isWhole = true, true
	for frame := 1; frame <= frameCount; frame++ {
		j := h.job
		for !slices.Contains(j.frames, frame) {
			j = j.fixes
		}
		for _, pass := range passes {
			data, _ := os.ReadFile(h.path(root, pass, frame)) // A missing frame is neither.
			want := frameOf(j.name, j.asset, "final", frame)
			isGood, isWhole = isGood && bytes.Equal(data, want), isWhole && len(data) == len(want)
		}
	}
	return isGood, isWhole
}

// judge holds every verdict on the present state against the truth. It returns that of the live tree.
func (h *history) judge() (status take.Status) {
	shot := h.show() + "/shot"
	text, isSafe := h.realmfs(nil, "take", "status", shot, h.job.name, "--json")
	check(h.T, json.Unmarshal(text, &status))
	isGood, isWhole := h.inspect(shot)
	if isSafe != status.Safe || isSafe && !isGood {
		h.Fatalf("a bad state is safe: %s", text)
	} else if !isGood && isWhole {
		h.counts["bad state with whole frames"]++
	}
	if _, err := os.Stat(shot + "/.snap/" + h.job.name); err == nil {
		if isGood, _ := h.inspect(shot + "/.snap/" + h.job.name); !isGood {
			h.Fatal("the take's snapshot has a bad state")
		}
	}
	if h.chance(0.3) {
		name := fmt.Sprint("s", len(h.snapshots))
		check(h.T, os.Mkdir(shot+"/.snap/"+name, 0o755))
		h.snapshots = append(h.snapshots, snapshot{name, h.job})
		if _, passed := h.realmfs(nil, "snapshot", "frames", shot, name); passed != isSafe {
			h.Fatalf("the verdicts differ: the snapshot's is %t, and the live tree's %s", passed, text)
		}
	}
	h.counts["verdict"]++
	return status
}

// finish requeues the frames that the status names, once. The job must then be safe.
func (h *history) finish() {
	status := h.judge()
	requeue := map[int]*job{}
	for _, p := range status.Problems {
		frames, err := take.ParseFrames(p.Frames)
		check(h.T, err)
		j := h.job
		for j.name != p.Take {
			j = j.fixes
		}
		for _, frame := range frames {
			if requeue[int(frame)] = j; h.kind == "skip" && p.Fault != take.NotAccepted { // As a failed task's message says.
				_ = os.Remove(h.path(h.roots[0]+"/shot", strings.Split(filepath.Base(p.Output), ".")[0], int(frame)))
			}
		}
	}
	for _, frame := range slices.Sorted(maps.Keys(requeue)) {
		for _, step := range h.steps() {
			if !h.task(requeue[frame], step, []int{frame}, false, false) {
				h.Fatal("a requeued task has failed")
			}
		}
		h.counts["requeued"]++
	}
	if !h.judge().Safe {
		h.Fatal("the job is not safe after its requeue")
	}
	if _, err := os.Stat(h.roots[0] + "/shot/.snap/" + h.job.name); err != nil {
		h.counts["snapshot taken by wait"]++ // A rollback has brought the last frame back.
	}
	h.must("take", "wait", h.show()+"/shot", h.job.name, "--timeout", "0s")
	h.must("snapshot", "frames", h.show()+"/shot", h.job.name)
	h.judge()
	h.counts["job"]++
}
