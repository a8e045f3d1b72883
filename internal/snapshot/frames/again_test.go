package frames

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// story takes the states of a directory, between bars: its snapshots, and last the present.
// A word that begins with a digit is that frame of #.exr.
func story(states string) Tree { return storyOf(states, "$0.exr") }

func storyOf(states, frame string) Tree {
	var trees []Tree
	for state := range strings.SplitSeq(states, "|") {
		trees = append(trees, treeOf("1-3", strings.Fields(regexp.MustCompile(`(^|[ /.])(\d)`).ReplaceAllString(state, frame))...))
	}
	return fakeHistory{trees[len(trees)-1], trees[:len(trees)-1]}
}

// storyWithADirectoryForEachFrame is story for ####/a.exr.
func storyWithADirectoryForEachFrame(states string) Tree {
	return storyOf(states, "${1}000$2/a.exr")
}

func TestFramesThatAreWrittenAgain(t *testing.T) {
	for _, test := range []struct{ what, states, rewritten string }{
		{"nothing has changed", `1 2 3 | 1 2 3`, ""},
		{"a first render, with stragglers", `1 | 1 3+ | 1 2 3`, ""},
		{"half a second take", `1 2 3 | 1' 2' 3`, "1-2"},
		{"the same after removing the frames", `1 2 3 | 3 | 1" 2" 3`, "1-2"},
		{"a snapshot of half a take", `1 2 3 | 1" 2 3 | 1" 2 3`, "1"},
		{"a whole second take, with snapshots on the way", `1 2 3 | 1" 2 3 | 1" 2" 3 | 1" 2" 3"`, "1-3"},
		{"half a third take", `1 2 3 | 1' 2' 3' | 1' 2'' 3'`, "1-3"},
		{"the same without a snapshot of the second", `1 2 3 | 1' 2'' 3'`, "1-3"},
		{"half a second take, and no snapshot", `1' 2' 3`, "1-2"},
		{"the same from a node whose clock lags", `1'% 2'% 3`, "1-2"},
		{"that node removes frames, and a snapshot has half the first take", `1 2 | 1"% 2"% 3`, "1-2"},
		{"that node ends a render that began again", `1' 2^% 3^%`, "1"},
		{"a whole second take, and no snapshot", `1' 2' 3'`, "1-3"},
		{"only a snapshot of half the take is left", `1' 2 3 | 1' 2' 3'`, "1-3"},
		{"a whole take after a mended one", `1 2 3 | 1 2 3' | 1' 2' 3''`, "1-3"},
		{"half a second take, and a snapshot of half the first", `1 2 | 1' 2' 3`, "1-2"},
		{"the same with a frame that was open then", `1 2 3+ | 1' 2' 3"`, "1-2"},
		{"a whole take after an unfinished one looks the same", `2 3 | 1 2' 3'`, "2-3"},
		{"half a third take, after the first was removed", `1 2 3 | 1"' 2" 3"`, "1-3"},
		{"frames are removed, and a snapshot has half the first take", `1 2 | 1" 2" 3`, "1-2"},
		{"frames are removed, and a snapshot has a cut one", `1 2 3< | 1"^ 2 3"`, "1, 3"},
		{"a render that began again", `1' 2^ 3^`, "1"},
		{"half a second take after that", `1' 2^ 3'^`, "1, 3"},
		{"a whole take after one with a gap", `1 3 | 1' 2^ 3'^`, "1, 3"},
		{"the same after removing the frames", `1 3 | 1" 2^ 3"^`, "1, 3"},
		{"half a second take ends at a cut frame", `1 2< 3 | 1' 2'^ 3`, "1-2"},
		{"a cut frame is mended", `1 2< 3 | 1 2' 3`, "2"},
		{"an odd frame is mended", `1 2> 3 | 1 2' 3`, "2"},
		{"a cut frame is mended last", `1 2< | 1 2' 3`, "2"},
		{"a placeholder is filled", `1 2 3! | 1 2 3"`, ""},
		{"a rollback of only some frames", `1 2 | 1" 2" 3 | 1 2 3`, "1-2"},
		{"a rollback", `1 2 3 | 1' 2 3 | 1 2 3`, ""},
	} {
		want := "complete"
		if test.rewritten != "" {
			want = "mixed | #.exr: written again " + test.rewritten
		}
		if got := summary(story(test.states), Options{}); got != want {
			t.Errorf("%s:\n got %s\nwant %s", test.what, got, want)
		}
		if got := summary(storyWithADirectoryForEachFrame(test.states), Options{}); got != strings.ReplaceAll(want, "#", "####/a") {
			t.Errorf("%s, with a directory for each frame: %s", test.what, got)
		}
		if got := summary(story(test.states), Options{Mixed: true}); !strings.HasPrefix(got, "complete") {
			t.Errorf("%s, if it may be mixed: %s", test.what, got)
		}
	}
}

func TestSince(t *testing.T) {
	const old = "unfinished | #.exr: too old 3"
	for what, options := range map[string]Options{
		"a time":     {Since: time.Unix(0, 1)},
		"a snapshot": {Since: time.Unix(0, 1), SinceSnapshot: 1},
	} {
		for states, want := range map[string]string{
			`1 2 3 | 1' 2' 3`:              old,
			`1 2 3 | 1' 2' 3' | 1' 2' 3'`:  "complete",
			`1 2 3 | 1' 2' 3' | 1' 2'' 3'`: "mixed | #.exr: written again 2",
			`1 2 3 | 1" 2" 3" | 1" 2"" 3"`: "mixed | #.exr: written again 2",
		} {
			if got := summary(story(states), options); got != want {
				t.Errorf("%s since %s: %s", states, what, got)
			}
		}
	}
}

func TestASnapshotOutranksAClockThatWasAhead(t *testing.T) {
	got := summary(story(`1 2 3 | 1' 2' 3`), Options{Since: time.Unix(0, 0), SinceSnapshot: 1, Mixed: true})
	if !strings.HasPrefix(got, "unfinished | #.exr: too old 3") {
		t.Errorf("got %s", got)
	}
}

func TestEmptiedPasses(t *testing.T) {
	for states, want := range map[string]string{
		"1 2 3 z.1 z.2 z.3 | 1 2 3":                                          `unfinished | z.#.exr: has been emptied since snapshot "1"`,
		"1 2 3 | 1 2 3 a/z/1 a/z/2 a/z/3 | 1 2 3 log":                        "complete", // Its frames have the inodes of those that are left, so it was moved.
		"1 | 1 a/b/z.1 a/b/z.2 a/b/z.3 | 1 2 | 1 2 3":                        `unfinished | a/b/z.#.exr: has been emptied since snapshot "2"`,
		"1 2 3 z.1 z.2 z.3 | 1 2 3 %z.*":                                     "complete",
		"1 2 3 | 1 2 3 z.1 z.2 z.3 | 1 2 3":                                  "complete", // The directory has its old mtime, as after a rollback.
		"v1/a.1 v1/a.2 v1/a.3 | v2/a.1\" v2/a.2\" v2/a.3\"":                  "complete",
		"v1/a.1 v1/a.2 v1/a.3 v2/a.1\" v2/a.2 v2/a.3 | v1/a.1 v1/a.2 v1/a.3": `unfinished | v2/a.#.exr: has been emptied since snapshot "1"`,
		"work/z.1 work/z.2 work/z.3 | work/1 work/2 work/3":                  `unfinished | work/z.#.exr: has been emptied since snapshot "1"`,
		"temp/z.1 temp/z.2 temp/z.3 | 1 2 3":                                 `unfinished | temp/z.#.exr: has been emptied since snapshot "1"`,
		"v1/a_v5.1 v1/a_v5.2 v1/a_v5.3 | v2/a_v1.1 v2/a_v1.2 v2/a_v1.3":      `unfinished | v1/a_v5.#.exr: has been emptied since snapshot "1"`,
	} {
		if got := summary(story(states), Options{Mixed: true}); got != want {
			t.Errorf("%s:\n got %s\nwant %s", states, got, want)
		}
	}
	for what, states := range map[string][]Tree{
		"of an unknown kind":                 {treeOf("1", "a.1.exr", "b.1.webp"), treeOf("1", "a.1.exr")},
		"in a directory that once had tiles": {treeOf("1", "0001/tile_1.exr"), treeOf("1", "0001/a.exr", "0001/b.exr"), treeOf("1", "0001/a.exr")},
	} {
		if got := summary(fakeHistory{states[len(states)-1], states[:len(states)-1]}, Options{}); !strings.Contains(got, "b.exr: has been emptied") && !strings.Contains(got, "webp: has been emptied") {
			t.Errorf("a pass %s: %s", what, got)
		}
	}
	tree := fakeTree{".": "=1 beauty/ depth/ unused/ tmp/", "beauty": "1.exr", "depth": "", "tmp": ""}
	if got := summary(tree, Options{}); got != "unfinished | depth: has been emptied" {
		t.Errorf("without a snapshot: %s", got)
	}
}

type countedTree struct {
	Tree
	lists *int
}

func (c countedTree) List(dir, after string) (Page, error) {
	*c.lists++
	return c.Tree.List(dir, after)
}

func TestSnapshotsWithoutChangesAreNotListed(t *testing.T) {
	tree, lists := treeOf("1", "render/1.exr"), 0
	got := summary(fakeHistory{tree, slices.Repeat([]Tree{countedTree{tree, &lists}}, 2000)}, Options{})
	if got != "complete" || lists != 4 {
		t.Errorf("got %s after %d listings", got, lists)
	}
}
