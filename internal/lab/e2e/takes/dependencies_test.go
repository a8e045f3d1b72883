package takes

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// This plays four departments that build on each other, and judges their shot by its bytes alone. The first line of a frame
// has its take, its stage and a serial number. Each further line has the path and the first line of a frame that its task has read.
// The command, the console and a copy must all give that verdict.

// layer is a department's sequence.
type layer struct {
	name, dir string
	reads     []*layer
}

func (l *layer) file(frame int) string { return fmt.Sprintf("%s/%s.%d.txt", l.dir, l.name, frame) }

var (
	smoke      = &layer{"smoke", "fx/cache", nil}
	foreground = &layer{"fg", "render", []*layer{smoke}}
	background = &layer{"bg", "render", nil}
	composite  = &layer{"comp", "comp", []*layer{foreground, background}}
	layers     = []*layer{smoke, foreground, background, composite}
	allFrames  = []int{1, 2, 3, 4}
)

// attempt is a take, as the test knows it.
type attempt struct {
	name, root  string // The second is the first take of its history.
	layer       *layer
	frames      []int
	isCancelled bool
}

// production is the history of one shot.
type production struct {
	*history // For its helpers.

	console   string
	name      string
	isNested  bool // The smoke's takes are declared on SHOT/fx.
	isGraded  bool // A second step finishes the comp.
	serial    int
	takes     []attempt
	snapshots map[string][]attempt
}

func TestDependencies(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "setpriv")
	cluster, counts := start(t, local.Options{Metas: 1, Stores: 3}), map[string]int{}
	console, err := cluster.StartConsole(t.Context())
	check(t, err)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := &history{T: t, random: rand.New(rand.NewPCG(seed, 1)), counts: counts}
			p := &production{history: h, console: console, name: fmt.Sprint("/", seed), isNested: seed%2 == 0, isGraded: seed%3 == 0, snapshots: map[string][]attempt{}}
			h.roots = [2]string{cluster.MountPath(0) + p.name, cluster.MountPath(1) + p.name}
			defer func() {
				if t.Failed() {
					t.Log(strings.Join(h.log, "\n"))
				}
			}()
			p.play()
		})
	}
	t.Log(counts)
	if *seedCount >= 12 && (counts["outdated"] == 0 || counts["mixed"] == 0 || counts["undelivered"] == 0) {
		t.Errorf("the histories were too tame: %v", counts)
	}
}

func (p *production) play() {
	for _, dir := range []string{"", "/fx"} { // The farm's user is not the one who submits.
		check(p.T, os.Mkdir(p.roots[0]+dir, 0o777))
		check(p.T, os.Chmod(p.roots[0]+dir, 0o777))
	}
	p.renderAll()
	for range 10 {
		p.act()
		p.compare()
	}
	p.renderAll()
	p.run(p.begin(foreground, []int{2}, p.newest(foreground), ""))
	p.compare()
	p.run(p.begin(composite, []int{1, 2}, p.newest(composite), ""))
	p.wantGood()
}

func (p *production) renderAll() {
	for _, l := range layers {
		p.run(p.begin(l, allFrames, nil, ""))
	}
	p.wantGood()
}

func (p *production) wantGood() {
	if fault := p.compare(); fault != "" {
		p.Fatalf("good jobs have left the shot %s", fault)
	}
}

func (p *production) fresh(prefix string) string {
	p.serial++
	return fmt.Sprint(prefix, p.serial)
}

// newest returns nil if all the layer's takes are cancelled.
func (p *production) newest(l *layer) *attempt {
	for i := range slices.Backward(p.takes) {
		if a := &p.takes[i]; a.layer == l && !a.isCancelled {
			return a
		}
	}
	return nil
}

func (p *production) home(l *layer) string {
	if p.isNested && l == smoke {
		return "/fx"
	}
	return ""
}

// act is one thing that a department does. It may be refused.
func (p *production) act() {
	l, first := layers[p.random.IntN(len(layers))], p.random.IntN(3)
	a, some, shot := p.newest(l), allFrames[first:first+1+p.random.IntN(2)], p.show()+p.home(l)
	switch what := p.random.IntN(11); {
	case a == nil || what == 0:
		p.run(p.begin(l, allFrames, nil, p.anyState(l)))
	case what == 1:
		p.run(p.begin(composite, allFrames, nil, p.anyState(composite)))
	case what == 2:
		p.run(p.begin(l, some, a, p.anyState(l)))
	case what == 3:
		p.run(p.begin(l, some, nil, p.anyState(l)))
	case what == 4:
		if half := p.begin(l, allFrames, nil, p.anyState(l)); half != nil {
			p.render(half, allFrames[:2], "final")
		}
	case what == 5:
		p.run(a)
	case what == 6:
		p.render(a, a.frames[:1], "failed")
	case what == 7:
		file := p.show() + "/" + l.file(a.frames[0])
		check(p.T, os.WriteFile(file, []byte(p.fresh(a.name+" final ")+"\n"), 0o666))
		check(p.T, os.Chmod(file, 0o666))
		p.must("take", "accept", shot, a.name, "--frames", fmt.Sprint(a.frames[0]), "--by-hand")
	case what == 8:
		p.must("take", "cancel", shot, a.name)
		a.isCancelled = true
	default:
		name := fmt.Sprint("look", p.random.IntN(p.serial))
		for p.snapshots[name] == nil {
			name = fmt.Sprint("look", p.random.IntN(p.serial+1))
		}
		p.must("snapshot", "rollback", p.show(), name, "--yes")
		p.takes = slices.Clone(p.snapshots[name])
	}
}

// anyState returns what may follow the input of a layer's take.
func (p *production) anyState(l *layer) string {
	if len(l.reads) == 0 {
		return ""
	}
	source := l.reads[p.random.IntN(len(l.reads))]
	switch a, what := p.newest(source), p.random.IntN(3); {
	case what == 0 && a != nil:
		return "@" + a.name
	case what == 1:
		name := p.fresh("own")
		check(p.T, os.Mkdir(path.Join(p.show(), source.dir, ".snap", name), 0o755))
		return "@" + name
	}
	return ""
}

// begin returns nil if it is refused.
func (p *production) begin(l *layer, frames []int, fixes *attempt, state string) *attempt {
	shot, a := p.show(), attempt{name: p.fresh(l.name), layer: l, frames: frames}
	output := strings.TrimPrefix("/"+l.dir, p.home(l))[1:] + "/" + l.name + ".#.txt"
	if p.isGraded && l == composite {
		output = "grade=" + output
	}
	args := []string{"take", "begin", shot + p.home(l), a.name, "--frames", span(frames), "--output", output}
	if a.root = a.name; fixes != nil {
		a.root, args = fixes.root, append(args, "--fixes", fixes.name)
	}
	if len(l.reads) > 0 {
		args = append(args, "--input", shot+"/"+l.reads[0].dir+state)
	}
	if _, succeeded := p.realmfs(nil, args...); !succeeded {
		return nil
	}
	p.takes = append(p.takes, a)
	return &a
}

// run takes nil for a take that was refused.
func (p *production) run(a *attempt) {
	if a != nil {
		for frames := range slices.Chunk(a.frames, 2) {
			p.render(a, frames, "final")
		}
	}
}

// render runs one task, with its grade.
func (p *production) render(a *attempt, frames []int, stage string) {
	isGraded := p.isGraded && a.layer == composite && stage == "final"
	if isGraded {
		stage = "raw"
	}
	script, grade := "made=;", ""
	for _, frame := range frames {
		for _, source := range a.layer.reads {
			script += fmt.Sprintf(`read -r line <%[1]s; made="$made\n%[1]s $line";`, source.file(frame))
		}
	}
	for _, frame := range frames {
		script += fmt.Sprintf(`printf "%s$made\n" >%s;`, p.fresh(a.name+" "+stage+" "), a.layer.file(frame))
		grade += fmt.Sprintf(`text=$(sed 1s/raw/final/ %[1]s); echo "$text" >%[1]s;`, a.layer.file(frame))
	}
	if p.task(a, frames, "", script+"[ "+stage+" != failed ]") && isGraded {
		p.task(a, frames, "grade", grade)
	}
}

func (p *production) task(a *attempt, frames []int, step, script string) bool {
	shot := p.show()
	cmd := exec.CommandContext(p.Context(), "setpriv", "--reuid=1502", "--regid=1502", "--clear-groups", labtest.Binary(p),
		"pin", "--take", shot+p.home(a.layer)+"@"+a.name, "--frames", span(frames), "--step", step, "--", "sh", "-ec", "cd "+shot+";"+script)
	cmd.Dir, cmd.Env = "/", []string{"PATH=/usr/bin:/bin", "GORACE=" + os.Getenv("GORACE")}
	said, err := cmd.CombinedOutput()
	p.log = append(p.log, fmt.Sprintln("a task of", a.name, frames, step, script, err, string(said)))
	return err == nil
}

// truth returns why a tree is not fit for review, or "". It also reports whether the shot has takes of its own.
func (p *production) truth(top string) (fault string, isShot bool) {
	owners, roots := map[string]attempt{}, map[string]attempt{}
	for _, a := range p.takes {
		if a.name == a.root {
			roots[a.name] = a
		}
		for _, frame := range a.frames {
			if !a.isCancelled {
				owners[a.layer.file(frame)], isShot = a, isShot || p.home(a.layer) == ""
			}
		}
	}
	linesOf := func(file string) []string {
		text, _ := os.ReadFile(top + "/" + file) // A missing frame is nobody's.
		return strings.Split(strings.TrimSpace(string(text)), "\n")
	}
	var faults []string
	for file, a := range owners {
		lines := linesOf(file)
		if !strings.HasPrefix(lines[0], a.name+" final ") {
			faults = append(faults, "undelivered")
		}
		for _, line := range lines[1:] {
			if source, then, _ := strings.Cut(line, " "); linesOf(source)[0] != then || owners[source].layer == nil {
				faults = append(faults, "outdated")
			}
		}
		if slices.ContainsFunc(roots[a.root].frames, func(frame int) bool { return owners[a.layer.file(frame)].root != a.root }) {
			faults = append(faults, "mixed")
		}
	}
	return slices.Max(append(faults, "")), isShot
}

// compare holds each verdict on the present state against the truth, which it returns.
func (p *production) compare() string {
	shot, name := p.show(), p.fresh("look")
	snapshot, err := control.CreateSnapshot(shot, name, 0)
	check(p.T, err)
	p.snapshots[name] = slices.Clone(p.takes)
	fault, isShot := p.truth(shot + "/.snap/" + name)
	p.counts[fault]++
	text, isSafe := p.realmfs(nil, "snapshot", "frames", shot, name, "--json")
	if isSafe && fault != "" || !isSafe && fault == "" && isShot {
		p.Fatalf("the truth is %q, and the command says %s", fault, text)
	}
	if p.isSafeInConsole(snapshot.Sequence) != isSafe {
		p.Fatalf("the console differs from the command, which says %s", text)
	}
	if p.chance(0.25) {
		copied := p.roots[1] + "-" + name
		p.must("snapshot", "clone", p.roots[1], name, copied+"-clone")
		p.must("sync", copied+"-clone", copied)
		check(p.T, os.Mkdir(copied+"/.snap/copy", 0o755))
		if other, passed := p.realmfs(nil, "snapshot", "frames", copied, "copy"); passed != isSafe {
			p.Fatalf("a copy has another verdict: %s", other)
		}
	}
	return fault
}

func (p *production) isSafeInConsole(sequence uint64) bool {
	var stat syscall.Stat_t
	check(p.T, syscall.Stat(p.roots[0], &stat))
	address, token, _ := strings.Cut(p.console, "#token=")
	query := url.Values{"dir": {fmt.Sprint(stat.Ino)}, "path": {p.name}, "sequence": {fmt.Sprint(sequence)}}
	request, err := http.NewRequestWithContext(p.Context(), http.MethodGet, address+"api/frames?"+query.Encode(), nil)
	check(p.T, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	check(p.T, err)
	defer response.Body.Close()
	var answer struct {
		Ready bool
		Takes *struct{ Ready bool }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || response.StatusCode != http.StatusOK {
		p.Fatalf("the console answers %s: %v", response.Status, err)
	} else if answer.Takes != nil {
		return answer.Takes.Ready
	}
	return answer.Ready
}
