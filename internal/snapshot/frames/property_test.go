package frames

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	// passWords include all that the check once took for a sign that something is no pass.
	passWords = strings.Fields("beauty depth texture tex maps udim slate_roof thumbnail poster contact_sheet temp work scratch logs render sh010_fog light2 sq_0020_rim")
	// passLayouts have a P for the pass's word.
	passLayouts = strings.Fields("P.%04d.exr render/P.%04d.exr render/P/P.%04d.png P/v003/P_v003.%04d.exr P/%04d.png images/P_%d.png out/P%04d.png " +
		"P/P.png.%04d P/P.%04d.crypto00.exr P/P_%04d_left.exr P/sh_v002%04d.png render/%04d/P.exr frames/%04d/P/image.exr P/frame_%d/image.png " +
		"cache/P.%04d.bgeo.sc sim/%04d/P.abc textures/P.%04d.tif each/%04[1]d/P.%04[1]d.exr P/f%04[1]d/left/P_%04[1]d_left.exr by/%[1]d/P.%04[1]d.png")
	clutter = strings.Fields("notes.txt comp_v003.nk sh010_thumbnail.png comp_h264.mp4 render.1002.log .DS_Store look_v2.png board_1920x1080.png Makefile")
)

// shot is a finished one, of a random layout.
type shot struct {
	*studio
	*rand.Rand
	first, last int
	passes      []string // The first is the one to be spoilt.
	declared    string   // The directory that has the range, or "" if the check is given it.
	removes     bool     // The farm removes frames before it renders them again.
	approved    taken
}

const shotDir = "show/sh010"

func oneOf[T any](s *shot, all ...T) T { return all[s.IntN(len(all))] }

func newShot(seed uint64) *shot {
	s := &shot{studio: newStudio(), Rand: rand.New(rand.NewPCG(seed, 0))}
	s.first, s.removes = oneOf(s, 1, 8, 101, 1001), s.IntN(2) == 0
	s.last, s.declared = s.first+3+s.IntN(6), oneOf(s, shotDir, shotDir, "show", "")
	if s.setRange(); s.IntN(2) == 0 {
		s.vacancies = map[string]int64{}
	}
	s.write(shotDir+"/notes.txt", []byte("first"))
	s.snapshot(shotDir) // From before any pass had begun.
	for _, i := range s.Perm(len(passWords))[:2+s.IntN(3)] {
		s.passes = append(s.passes, path.Join(shotDir, strings.ReplaceAll(oneOf(s, passLayouts...), "P", passWords[i])))
	}
	for _, p := range s.passes {
		s.render(p, s.first, s.last)
	}
	for range s.IntN(5) {
		s.write(path.Join(oneOf(s, shotDir, shotDir+"/review", s.home(oneOf(s, s.passes...))), oneOf(s, clutter...)), narrow)
	}
	s.approved = s.snapshot(oneOf(s, "show", shotDir))
	return s
}

func (s *shot) setRange() {
	if s.declared != "" {
		s.declare(s.declared, RangeAttribute, fmt.Sprint(s.first, "-", s.last))
	}
}

// home is the deepest directory that holds all of a pass.
func (s *shot) home(pass string) string { return path.Dir(pass[:strings.Index(pass, "%")] + "x") }

func (s *shot) each(pass string, first, last int, do func(p string)) {
	for number := first; number <= last; number++ {
		do(fmt.Sprintf(pass, number))
	}
}

func (s *shot) render(pass string, first, last int) {
	s.each(pass, first, last, func(p string) { s.write(p, narrow) })
}

// renderAgain overwrites the frames, or removes them first.
func (s *shot) renderAgain(first, last int) {
	if s.removes {
		s.each(s.passes[0], first, min(last, s.last), s.remove)
	}
	s.render(s.passes[0], first, last)
}

// renderInPlace writes only the bytes that differ.
func (s *shot) renderInPlace(first, last int) {
	s.each(s.passes[0], first, last, s.patch)
}

func (s *shot) maybeStamp() {
	if s.IntN(2) == 0 {
		s.each(s.passes[0], s.first, s.last, s.patch)
	}
}

func (s *shot) someFrame() string { return fmt.Sprintf(s.passes[0], s.first+s.IntN(s.last-s.first+1)) }

// someFrames are neither none nor all.
func (s *shot) someFrames() (first, last int) {
	cut := s.first + s.IntN(s.last-s.first)
	if s.IntN(2) == 0 {
		return s.first, cut
	}
	return cut + 1, s.last
}

func (s *shot) renamePass() {
	to := strings.Replace(s.passes[0], shotDir, shotDir+"/final", 1)
	if dir, name := path.Split(s.passes[0]); s.IntN(2) == 0 {
		to = dir + "final_" + name
	}
	for number := s.first; number <= s.last; number++ {
		s.rename(fmt.Sprintf(s.passes[0], number), fmt.Sprintf(to, number))
	}
	s.passes[0] = to
}

// newPass takes the place of the pass to be spoilt. No snapshot has it.
func (s *shot) newPass() {
	s.passes[0] = path.Join(shotDir, "new", strings.ReplaceAll(oneOf(s, passLayouts...), "P", oneOf(s, passWords...)))
}

// maybeNewPass leaves it to chance whether a snapshot has the first take of the pass to be spoilt.
func (s *shot) maybeNewPass() {
	if s.vacancies = map[string]int64{}; s.IntN(2) == 0 {
		s.newPass()
		s.render(s.passes[0], s.first, s.last)
	}
}

// arrive renders a new pass elsewhere, where a snapshot has it, and moves its directory into the shot.
func (s *shot) arrive() {
	s.newPass()
	from := oneOf(s, "other/seq", "show/seq")
	s.render(strings.Replace(s.passes[0], shotDir, from, 1), s.first, s.last)
	s.write(from+"/notes.txt", narrow)
	s.snapshot(oneOf(s, from, path.Dir(from), "."))
	s.rename(from+"/new", shotDir+"/new")
}

// spoilings make a shot incomplete, each in one way.
var spoilings = map[string]func(s *shot){
	"a frame is missing":                     func(s *shot) { s.remove(s.someFrame()) },
	"a frame is empty":                       func(s *shot) { s.write(s.someFrame(), nil) },
	"a frame is open":                        func(s *shot) { s.edit(s.someFrame(), func(n *inode) { n.Writing = true }) },
	"a frame has a hole":                     func(s *shot) { s.edit(s.someFrame(), func(n *inode) { n.hole = true }) },
	"a frame is a link":                      func(s *shot) { s.symlink(s.someFrame(), "/scratch/frame") },
	"the stores have lost a part of a frame": func(s *shot) { s.edit(s.someFrame(), func(n *inode) { n.lost = true }) },
	"a frame has yet to get its name": func(s *shot) {
		p := s.someFrame()
		s.rename(p, oneOf(s, p+".tmp", path.Join(path.Dir(p), "."+path.Base(p)), path.Join(path.Dir(p), ".partial", path.Base(p))))
	},
	"a new pass has only some frames": func(s *shot) {
		s.newPass()
		first, last := s.someFrames()
		s.render(s.passes[0], first, last)
	},
	"a new pass has the wrong range": func(s *shot) { s.newPass(); s.render(s.passes[0], s.first+500, s.first+501) },
	"a new pass is a link to what is not checked": func(s *shot) {
		s.passes[0] = shotDir + "/%d"
		if s.symlink(shotDir+"/fog", "versions/v002"); s.IntN(2) == 0 {
			s.render(shotDir+"/versions/v002/fog.%04d.exr", s.first, s.first+1)
			s.declare(shotDir, IgnoreAttribute, oneOf(s, "versions", "v002", "v002/*"))
		}
	},
	"a pass is removed": func(s *shot) { s.each(s.passes[0], s.first, s.last, s.remove) },
	"a pass is removed, but for a link to one frame": func(s *shot) {
		s.put(shotDir+"/kept"+path.Ext(s.passes[1]), s.names[s.someFrame()])
		s.snapshot(shotDir)
		s.each(s.passes[0], s.first, s.last, s.remove)
	},
	"a new pass is removed when it lacks one frame": func(s *shot) {
		s.newPass()
		s.render(s.passes[0], s.first, s.last-1)
		s.snapshot(shotDir)
		s.each(s.passes[0], s.first, s.last-1, s.remove)
	},
	"a pass is removed, and the range moves on": func(s *shot) {
		for _, p := range s.passes {
			s.each(p, s.first, s.last, s.remove)
		}
		s.first, s.last = s.first+20, s.last+20
		s.setRange()
		for _, other := range s.passes[1:] {
			s.render(other, s.first, s.last)
		}
	},
	"a pass is renamed and removed": func(s *shot) {
		s.renamePass()
		s.each(s.passes[0], s.first, s.last, s.remove)
	},
	"a pass is removed after a rollback": func(s *shot) {
		s.rollBack(oneOf(s, shotDir, shotDir+"/notes.txt"), s.approved)
		s.each(s.passes[0], s.first, s.last, s.remove)
	},
	"a pass is removed after something else was rolled back to before it": func(s *shot) {
		s.rollBack(shotDir+"/notes.txt", s.snapshots[0])
		s.each(s.passes[0], s.first, s.last, s.remove)
	},
	"a rollback to when a pass had been removed": func(s *shot) {
		s.each(s.passes[0], s.first, s.last, s.remove)
		emptied := s.snapshot(shotDir)
		s.render(s.passes[0], s.first, s.last)
		s.snapshot(shotDir)
		s.rollBack(shotDir, emptied)
	},
	"a pass is moved in and removed": func(s *shot) {
		s.arrive()
		s.write(s.home(s.passes[0])+"/job.log", narrow)
		s.each(s.passes[0], s.first, s.last, func(p string) { s.rename(p, p+".log") })
	},
	"a pass is moved in from where the check may not look": func(s *shot) {
		s.arrive()
		s.subtree = shotDir
		s.renderAgain(s.someFrames())
	},
	"a pass is lost when another directory takes the place of its own": func(s *shot) {
		s.render(shotDir+"/new/fog.%04d.exr", s.first, s.last)
		s.render("other/new/rim.%04d.exr", s.first, s.last)
		s.snapshot(".")
		s.remove(shotDir + "/new")
		s.rename("other/new", shotDir+"/new")
		s.passes[0] = shotDir + "/%d" // The newcomer itself has lost nothing.
	},
	"half a second take of a pass that was moved in": func(s *shot) { s.arrive(); s.renderAgain(s.someFrames()) },
	"half a second take":                             func(s *shot) { s.renderAgain(s.someFrames()) },
	"half a second take, of a longer range": func(s *shot) {
		s.renderAgain(s.first+1+s.IntN(s.last-s.first), s.last+2)
		for _, other := range s.passes[1:] {
			s.render(other, s.last+1, s.last+2)
		}
		s.last += 2
		s.setRange()
	},
	"half a second take, after a rename": func(s *shot) { s.renamePass(); s.renderAgain(s.someFrames()) },
	"half a second take, and a snapshot of only the pass has the first": func(s *shot) {
		s.newPass()
		s.render(s.passes[0], s.first, s.last)
		s.snapshot(s.home(s.passes[0]))
		s.renderAgain(s.someFrames())
	},
	"half a second take, and no snapshot has the first": func(s *shot) {
		s.vacancies = map[string]int64{}
		s.newPass()
		s.render(s.passes[0], s.first, s.last)
		s.renderAgain(s.someFrames())
	},
	"half a second take, and a patch of every frame": func(s *shot) {
		s.maybeNewPass()
		s.renderAgain(s.someFrames())
		s.each(s.passes[0], s.first, s.last, s.patch)
	},
	"half a second take in place, perhaps between patches of every frame": func(s *shot) {
		s.maybeNewPass()
		s.maybeStamp()
		s.renderInPlace(s.first, s.first+s.IntN(s.last-s.first))
		s.maybeStamp()
	},
	"half a second take that only a snapshot shows, perhaps between patches of every frame": func(s *shot) {
		s.maybeStamp()
		s.vacancies, s.removes = nil, true
		s.renderAgain(s.someFrames())
		s.maybeStamp()
	},
	"a rollback to half a second take": func(s *shot) {
		s.renderAgain(s.someFrames())
		midway := s.snapshot(shotDir)
		s.renderAgain(s.first, s.last)
		s.rollBack(shotDir, midway)
	},
}

// changes leave a complete shot complete.
var changes = map[string]func(s *shot){
	"nothing":                   func(*shot) {},
	"a rollback of a half take": func(s *shot) { s.renderAgain(s.someFrames()); s.rollBack(shotDir, s.approved) },
	"a renamed pass": func(s *shot) {
		s.renamePass()
		s.passes[0] = shotDir + "/%d"
	},
	"a pass that a rollback removes with its directory, and a new file": func(s *shot) {
		s.render(shotDir+"/a/z.%d.exr", s.first, s.last)
		s.snapshot(shotDir)
		s.rollBack(shotDir, s.approved)
		s.write(shotDir+"/later.log", narrow)
	},
	"a longer range, and the new frames": func(s *shot) {
		for _, p := range s.passes {
			s.render(p, s.last+1, s.last+2)
		}
		s.last += 2
		s.setRange()
	},
}

// wholeTakes write each frame of a pass once more.
var wholeTakes = map[string]func(s *shot){
	"a whole second take": func(s *shot) { s.renderAgain(s.first, s.last) },
	"a whole second take, with a snapshot on the way": func(s *shot) {
		s.renderAgain(s.first, s.first+1)
		s.snapshot(shotDir)
		s.renderAgain(s.first+2, s.last)
	},
	"a pass that is moved in, and a whole second take": func(s *shot) { s.arrive(); s.render(s.passes[0], s.first, s.last) },
	"a pass that a rollback removes, and a whole second take": func(s *shot) {
		s.render(s.home(s.passes[0])+"/extra.%04d.exr", s.first, s.last)
		s.snapshot(shotDir) // A check that starts further down knows the shot's directory only by its snapshots.
		s.rollBack(shotDir, s.approved)
		s.renderAgain(s.first, s.last)
	},
	"an earlier start, and a whole second take after all were removed": func(s *shot) {
		s.vacancies = map[string]int64{}
		s.each(s.passes[0], s.first, s.last, s.remove)
		s.first--
		s.setRange()
		s.render(s.passes[0], s.first, s.last)
		for _, other := range s.passes[1:] {
			s.render(other, s.first, s.first)
		}
	},
}

// repeats make the calls of a spoiling, though they mix no takes.
var repeats = map[string]func(s *shot){
	"some test frames, which are removed, and a new pass": func(s *shot) {
		s.newPass()
		s.render(s.passes[0], s.last-1, s.last)
		s.each(s.passes[0], s.last-1, s.last, s.remove)
		s.render(s.passes[0], s.first, s.last)
	},
	"a new pass, whose requeued frame is removed and comes last": func(s *shot) {
		s.newPass()
		s.render(s.passes[0], s.first, s.first+1)
		s.each(s.passes[0], s.first+1, s.first+1, s.remove)
		s.render(s.passes[0], s.first+2, s.last)
		s.render(s.passes[0], s.first+1, s.first+1)
	},
	"a patch of every frame": func(s *shot) { s.maybeNewPass(); s.each(s.passes[0], s.first, s.last, s.patch) },
	"a whole second take in place, perhaps between patches of every frame": func(s *shot) {
		s.maybeNewPass()
		s.maybeStamp()
		s.renderInPlace(s.first, s.last)
		s.maybeStamp()
	},
	"half a second take in place, and a whole take": func(s *shot) {
		s.maybeNewPass()
		s.renderInPlace(s.someFrames())
		s.renderAgain(s.first, s.last)
		s.maybeStamp()
	},
}

// goOn makes changes that have nothing to do with the passes.
func (s *shot) goOn() {
	for range s.IntN(4) {
		switch s.IntN(3) {
		case 0:
			s.snapshot(oneOf(s, "show", shotDir))
		case 1:
			s.write(path.Join(s.home(s.passes[0]), "job.log"), []byte("more"))
		default:
			s.rollBack(shotDir+"/notes.txt", oneOf(s, s.snapshots[0], s.approved))
		}
	}
}

// verdicts has the summary of a check from each directory that holds the first pass.
func (s *shot) verdicts(options Options) map[string]string {
	all := map[string]string{}
	options.Trust = Patterns{"*.abc", "*.sc"}
	if s.declared == "" {
		options.Range, _ = ParseSet(fmt.Sprint(s.first, "-", s.last))
	}
	for top := s.home(s.passes[0]); top != "."; top = path.Dir(top) {
		all[top] = summary(s.from(top), options)
	}
	return all
}

var shots = flag.Uint64("shots", 20, "how many random shots each way of changing one is tried on")

func TestASpoiltShotIsNeverCompleteWhereverTheCheckStarts(t *testing.T) {
	t.Parallel()
	for _, way := range slices.Sorted(maps.Keys(spoilings)) {
		for seed := range *shots {
			s := newShot(seed)
			if got := s.verdicts(Options{})[shotDir]; got != "complete" {
				t.Fatalf("seed %d: the finished %q is %s", seed, s.passes, got)
			}
			s.goOn()
			spoilings[way](s)
			s.goOn()
			for top, got := range s.verdicts(Options{}) {
				// A directory that was made after a rename knows nothing of the past, and has nothing to lose.
				if strings.HasPrefix(got, "complete") && (s.approved.names[top].isDir() || !strings.Contains(way, "rename")) {
					t.Errorf("seed %d: %s, in %q, and from %s it is complete", seed, way, s.passes, top)
				}
			}
		}
	}
}

func TestAFinishedShotStaysCompleteWhereverTheCheckStarts(t *testing.T) {
	t.Parallel()
	for _, way := range slices.Sorted(maps.Keys(changes)) {
		for seed := range *shots {
			s := newShot(seed)
			s.goOn()
			changes[way](s)
			s.goOn()
			for top, got := range s.verdicts(Options{}) {
				if got != "complete" {
					t.Errorf("seed %d: after %s, in %q, from %s it is %s", seed, way, s.passes, top, got)
				}
			}
		}
	}
}

func TestFramesThatWereWrittenAgainTakeAFlagWhereverTheCheckStarts(t *testing.T) {
	t.Parallel()
	ways := maps.Clone(repeats)
	maps.Copy(ways, wholeTakes)
	for _, way := range slices.Sorted(maps.Keys(ways)) {
		for seed := range *shots {
			s := newShot(seed)
			s.vacancies = map[string]int64{}
			s.goOn()
			ways[way](s)
			s.goOn()
			waived := s.verdicts(Options{Mixed: true})
			for top, got := range s.verdicts(Options{}) {
				if !strings.HasPrefix(got, "mixed") || !strings.HasPrefix(waived[top], "complete") {
					t.Errorf("seed %d: after %s, in %q, from %s it is %s, and if it may be mixed %s", seed, way, s.passes, top, got, waived[top])
				}
			}
		}
	}
}

func TestAWholeTakeIsCompleteSinceItsStart(t *testing.T) {
	t.Parallel()
	for _, way := range slices.Sorted(maps.Keys(wholeTakes)) {
		for seed := range *shots {
			s := newShot(seed)
			s.goOn()
			s.vacancies = map[string]int64{}
			first := s.passes[0]
			wholeTakes[way](s)
			since := Options{Since: time.Unix(0, s.clock)}
			for _, pass := range slices.Compact(append([]string{first}, s.passes...)) {
				s.render(pass, s.first, s.last)
			}
			for top, got := range s.verdicts(since) {
				if got != "complete" {
					t.Errorf("seed %d: after %s and a take of %q, from %s it is %s", seed, way, s.passes, top, got)
				}
			}
			s.renderAgain(s.someFrames())
			if got := s.verdicts(since)[shotDir]; !strings.HasPrefix(got, "mixed") {
				t.Errorf("seed %d: after %s and a take and a half of %q, it is %s", seed, way, s.passes, got)
			}
		}
	}
}

func TestACompleteReportNamesEveryFile(t *testing.T) {
	for seed := range *shots {
		s := newShot(seed)
		wanted, _ := ParseSet(fmt.Sprint(s.first, "-", s.last))
		s.write(shotDir+"/old/a.1.tga", narrow)
		report, err := Survey(s.from(shotDir), Options{Range: wanted, Trust: Patterns{"*.abc", "*.sc"}, Ignore: Patterns{"old"}})
		if err != nil || !report.Ready {
			t.Fatalf("seed %d: %+v, %v", seed, report, err)
		}
		frames := map[uint64]bool{}
		for _, q := range report.Sequences {
			for _, ino := range q.Inodes {
				frames[ino] = true
			}
		}
		for p, n := range s.names {
			names := func(line string) bool {
				name, _, _ := strings.Cut(line, ": ")
				return isUnder(p, path.Join(shotDir, name))
			}
			if n.isRegular() && !frames[n.Ino] && !slices.ContainsFunc(report.LeftOut, names) {
				t.Errorf("seed %d: %s is no frame, and not among %q", seed, p, report.LeftOut)
			}
		}
	}
}

func TestFewerRightsGiveNoKinderVerdict(t *testing.T) {
	s := newStudio()
	s.declare(".", RangeAttribute, "1")
	s.write("render/beauty.1.exr", narrow)
	s.write("render/depth.1.exr", narrow)
	s.edit("render", func(n *inode) { n.secret = true })
	s.snapshot(".")
	s.edit("render", func(n *inode) { n.secret = false })
	s.remove("render/depth.1.exr")
	if got := summary(s.from("."), Options{}); got != "unchecked" {
		t.Errorf("got %s", got)
	}
	if got := summary(s.from("."), Options{Trust: Patterns{"render"}}); got != "complete" {
		t.Errorf("if it is trusted: %s", got)
	}
}

func TestTheLostPartOfRemainsIsNoEvidence(t *testing.T) {
	s := newStudio()
	s.declare(".", RangeAttribute, "1")
	s.write("render/beauty.1.exr", narrow)
	s.write("fog/fog.1.exr", narrow)
	s.edit("render", func(n *inode) { n.lost = true })
	s.snapshot(".")
	s.snapshots[0].Remains = true
	s.edit("render", func(n *inode) { n.lost = false })
	if got := summary(s.from("."), Options{}); got != "complete" {
		t.Errorf("got %s", got)
	}
	s.remove("fog/fog.1.exr")
	if got := summary(s.from("."), Options{}); got == "complete" {
		t.Error("a pass that the kept part has is not missed")
	}
}
