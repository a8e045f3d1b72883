package frames

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
)

func TestVerdicts(t *testing.T) {
	for _, test := range []struct {
		tree        fakeTree
		given, want string
	}{
		{fakeTree{".": "notes.txt"}, "1-2", "no_frames"},
		{fakeTree{".": "a.1.png a.2.png"}, "", "unknown_range"},
		{fakeTree{".": "a.1.png a.2.png"}, "1-2", "complete"},
		{fakeTree{".": "=1-2 a.1.png a.2.png log+ notes7.txt+ .a.3.png! comp_v1.nk comp_v3.nk"}, "", "complete | log | notes7.txt"},
		{fakeTree{".": "=1-4 a.2.png a.3.png"}, "", "unfinished | a.#.png: missing 1, 4"},
		{fakeTree{".": "=1-4 a.2.png a.3.png a.4.png<"}, "2-3", "complete"},
		{fakeTree{".": "=1-2 a.1.png a.2.png b.1.vdb c.7.png"}, "", "unfinished | b.#.vdb: missing 2 | c.#.png: missing 1-2"},
		{
			fakeTree{".": "beauty.1.exr beauty.2.exr< depth.1.exr depth.2.exr depth.3.exr"},
			"", "unfinished | beauty.#.exr: missing 3; cut short or damaged 2",
		},
		{
			fakeTree{".": "a.10.exr@ a.7.exr! a.8.exr!+"},
			"", "unfinished | a.#.exr: missing 9; empty 7-8; not a regular file 10; still being written 8",
		},
		{fakeTree{".": "0999.dpx 999999999999999999.dpx"}, "", "unfinished | ####.dpx: missing 1000-999999999999999998"},
		{fakeTree{".": "=1-2 a/", "a": "b/", "a/b": "1.png"}, "", "unfinished | a/b/#.png: missing 2"},
		{fakeTree{".": "=1-2 a/ b/ tmp/", "a": "=5 c/", "a/c": "5.png", "b": "=ignore 9.png<"}, "", "complete"},
		{fakeTree{".": "a/ b/", "a": "=1 1.png", "b": "1.png"}, "", "unknown_range"},
		{fakeTree{".": "a/ b/", "a": "=1 1.png", "b": "=1"}, "", "unfinished | b: has a frame range, and no frames"},
		{fakeTree{".": "=1 1.png?"}, "", `"1.png": input/output error`},
		{fakeTree{".": "=2-1 1.png"}, "", `the attribute user.realmfs.frames that applies to "." is wrong: "2-1" is not a frame range such as 1001-1096, 1001-1099x2 or 1,5,10-20`},
	} {
		var options Options
		if given, err := ParseSet(test.given); err == nil {
			options.Range = given
		}
		if got := summary(test.tree, options); got != test.want {
			t.Errorf("%v with range %q:\n got %s\nwant %s", test.tree, test.given, got, test.want)
		}
	}
}

func TestEveryPictureIsAccountedFor(t *testing.T) {
	const whole = "=1-2 a.01.png a.02.png "
	for _, test := range []struct {
		tree fakeTree
		want string
	}{
		{fakeTree{".": whole + "b.01.png b.2.png"}, "unfinished | b.##.png: missing 2 | b.#.png: missing 1"},
		{fakeTree{".": "=9-10 a.9.png a.10.png b.09.png b.10.png"}, "complete"},
		{fakeTree{".": "=9999-10000 a.9999.png a.10000.png"}, "complete"},
		{fakeTree{".": whole + "b.01.v003.png"}, "unfinished | b.##.v003.png: missing 2"},
		{fakeTree{".": whole + "b.01.v3_v4.png b.02.v3_v4.png<"}, "unfinished | b.##.v3_v4.png: cut short or damaged 2"},
		{fakeTree{".": whole + "sh1_comp_v003.nk sh2_comp_v003.nk poster_v2.png"}, "complete"},
		{fakeTree{".": whole + "sh010_poster_v2.png"}, "complete"},
		{fakeTree{".": whole + "sh010_poster_v2.png<"}, "unfinished | sh010_poster_v2.png: cut short or damaged"},
		{fakeTree{".": whole + "b.01.v003.vdb"}, "unfinished | b.##.v003.vdb: missing 2"},
		{fakeTree{".": whole + "b_01_v003.iff"}, "unfinished | b_##_v003.iff: missing 2"},
		{fakeTree{".": whole + "notes notes7"}, "complete"},
		{fakeTree{".": whole + "p.png< q_v2.png! r.png+"}, "unfinished | p.png: cut short or damaged | q_v2.png: empty | r.png: still being written"},
		{fakeTree{".": whole + "b.1.tga b.2.tga"}, "unchecked"},
		{fakeTree{".": whole + "poster.tga"}, "unchecked"},
		{fakeTree{".": whole + "b/", "b": "=ignore 1.tga"}, "complete"},
		{fakeTree{".": whole + "depth@", "depth@": "/scratch"}, "unchecked"},
		{fakeTree{".": whole + "v003@", "v003@": "../scratch"}, "unchecked"},
		{fakeTree{".": whole + "depth@", "depth@": "other/../x"}, "unchecked"},
		{fakeTree{".": whole + "depth@", "depth@": ".snap/old"}, "unchecked"},
		{fakeTree{".": whole + "hero.abc"}, "unchecked"},
		{fakeTree{".": whole + "b.1.obj.gz b.2.obj.gz"}, "unchecked"},
		{fakeTree{".": whole + "b.1.vdb b.2.vdb"}, "unchecked"}, // They hold something else.
		{fakeTree{".": whole + "depth@", "depth@": "v002"}, "unchecked"},
		{fakeTree{".": whole + "depth@ v002/", "depth@": "v002"}, "unchecked"},
		{fakeTree{".": whole + "depth@ v002/ %v002", "depth@": "v002", "v002": "1.png"}, "unchecked"},
		{fakeTree{".": whole + "depth@ v002/ %v002/*", "depth@": "v002", "v002": "1.png"}, "unchecked"},
		{fakeTree{".": whole + "x@ y@", "x@": "y", "y@": "x"}, "unchecked"},
		{fakeTree{".": whole + "poster.png@ a.03.png<", "poster.png@": "a.03.png"}, "unchecked"},
		{fakeTree{".": whole + "poster.png@ here@", "poster.png@": "here/a.01.png", "here@": "."}, "complete"},
		{fakeTree{".": whole + "b/ pipe@", "b": "latest@", "b/latest@": "../b"}, "complete"},
	} {
		if got := summary(test.tree, Options{}); got != test.want {
			t.Errorf("%v:\n got %s\nwant %s", test.tree, got, test.want)
		}
	}
}

func TestARenderersTemporaryFileIsWorthWaitingFor(t *testing.T) {
	for files, hopeless := range map[string]bool{
		"a.1.png a.2.png.tmp+":            false,
		"a.1.png a.2.png.tmp":             false,
		"a.1.png b.1.tga":                 true,
		"a.1.png a.2.png b.1.xyz b.2.xyz": false,
	} {
		report, err := Survey(fakeTree{".": "=1-2 " + files}, Options{NamesOnly: true})
		if err != nil || report.Ready || (report.Obstacle() != "") != hopeless {
			t.Errorf("%s: got %+v, %v", files, report, err)
		}
	}
}

func TestASurveyThatEndsEarlyIsNotCompleteAndInventsNoGaps(t *testing.T) {
	tree := fakeTree{".": "=1-3 1.png 2.png 3.png a/", "a": "=7-9 7.png 8.png 9.png"}
	const steps = 16 // Each directory has two pages, and three frames that are read twice.
	for allowed := range steps + 1 {
		left, want := allowed, PartlySeen
		if allowed == steps {
			want = Complete
		}
		got := summary(tree, Options{GoOn: func(uint64) error {
			if left == 0 {
				return ErrEnough
			}
			left--
			return nil
		}})
		if got != fmt.Sprint(want) {
			t.Errorf("after %d steps: got %s, want %s", allowed, got, want)
		}
	}
	if _, err := Survey(tree, Options{GoOn: func(uint64) error { return syscall.EINTR }}); !errors.Is(err, syscall.EINTR) {
		t.Errorf("got %v, want EINTR", err)
	}
}
