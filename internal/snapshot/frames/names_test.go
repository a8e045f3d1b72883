package frames

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
)

// renderNames are how programs name frames, by default or with their usual tokens.
var renderNames = map[string]string{
	"Blender": "%04d.png Image%04d.exr Image%04d_L.png sh010_depth_v003%04d.png depth_v3%04d.png sh010%04d.png shot_010%04d.png take2%04d.png " +
		"sh_0010_beauty%04d.png fluid_data_%04d.vdb fluid_mesh_%04d.bobj.gz 43756265_%06d_00.bphys Scene.001_%04d.png",
	"Maya": "scene.%04d.exr scene.exr.%04d scene_%d.png scene%d.tif sh010_v002.png.%d masterLayer_persp1.%03d.jpg nClothShape1Frame%d.mcx",
	"Houdini": "untitled.mantra1.%04d.exr sh010.karmarendersettings1.%04d.exr fx.filecache1_v1.%04d.bgeo.sc geo1.%d.bgeo.gz pyro.%d.vdb " +
		"sim.wedge_3.%04d.sim untitled.%04d.ifd stage.%04d.usd",
	"Nuke":      "sh010_comp_v003.%04d.exr sh010_comp_v003_left.%04d.dpx comp.%04d.v003.exr comp_%04d_1920x1080.jpg comp.%04d.rec709.jpg comp.%04d.rec2020.tif",
	"Arnold":    "beauty.%04d.crypto00.exr beauty.%04d.deep.exr beauty_denoised.%04d.exr scene.%04d.ass.gz RGBA_light1.%04d.exr fire.%04d.temp.exr",
	"RenderMan": "scene__perspShape_beauty.%04d.exr scene_v001_t01/beauty_variance.%04d.exr perspShape.%04d.rib %04d/beauty.exr",
	"Redshift":  "sh010.Cryptomatte.%04d.exr sh010_AOV_PuzzleMatte1_%04d.exr proxy.%04d.rs sh010_Main%04d.tif",
	"V-Ray":     "scene.VRayZDepth.%04d.exr scene.RGB_color.%04d.png scene_Camera001.%04d.exr scene_Camera001%04d.png scene_%04d.vrscene",
	"Unreal":    "LS_0010.FinalImage.%04d.exr shot0010_01.%04d.jpeg abc.0010.beauty_%04d.exr MovieFrame%05d.png",
	"ffmpeg":    "out%d.png img-%03d.jpg frame_%06d.png sh0010_beauty_%d.png",
	"scanners":  "A001C003_270104_R1AB.%07d.dpx PLATE.%04d.DPX 2027-01-04_plate_4k.%04d.cin",
}

// treeOf returns a tree with a range and some paths, which may have marks.
func treeOf(frames string, paths ...string) fakeTree {
	tree := fakeTree{".": "=" + frames}
	for _, p := range paths {
		for word := path.Base(p); p != "."; p, word = path.Dir(p), path.Base(path.Dir(p))+"/" {
			if !slices.Contains(strings.Fields(tree[path.Dir(p)]), word) {
				tree[path.Dir(p)] += " " + word
			}
		}
	}
	return tree
}

func named(format string, first, count int) (paths []string) {
	for i := range count {
		paths = append(paths, fmt.Sprintf(format, first+i))
	}
	return paths
}

// Each pass lies beside a complete one, so that one that is overlooked makes the shot safe.
func TestAPassOfAnyProgramIsCompleteOnlyWithAllItsFrames(t *testing.T) {
	for program, formats := range renderNames {
		for format := range strings.FieldsSeq(formats) {
			for _, first := range []int{0, 1, 8, 1001} {
				pass, frames := named(format, first, 4), fmt.Sprint(first, "-", first+3)
				states := map[string][]string{
					"complete": pass, "first only": pass[:1], "last only": pass[3:], "no last": pass[:3], "a gap": {pass[0], pass[2], pass[3]},
					"one open": append(pass[:3:3], pass[3]+"+"), "one empty": append(pass[:3:3], pass[3]+"!"),
				}
				for state, paths := range states {
					got := summary(treeOf(frames, slices.Concat(paths, named("other.%04d.exr", first, 4))...), Options{NamesOnly: true, Trust: Patterns{"*"}})
					if state == "complete" && got != "complete" || state != "complete" && !strings.HasPrefix(got, "unfinished") {
						t.Errorf("%s's %s, frames %s, %s: %s", program, format, frames, state, got)
					}
				}
			}
		}
	}
}

func TestWhatLiesBesideAFinishedShotLeavesItComplete(t *testing.T) {
	for _, beside := range []string{
		"comp_h264.mp4 sh010_v003.1001-1004.mov sound.1001.wav",
		"sh010_thumbnail.png", "abc010_thumb.jpg", "sh010_layout.png", "abc010_board.png", "abc_002_0005_thumbnail.jpg",
		"IMG_4032.jpg", "board_1920x1080.png studio_4k.exr studio_8k.exr", "look_v1.png look_v2.png look_v3.png",
		"render.1001.log render.1003.log render.log.1 render.log.2.gz logs/task_9.txt logs/task_10.txt slurm-1002.out job.o77.1001 job.o77.1002",
		"beauty.1001.json beauty.1001.exr.md5 stats.1002.xml core.77123 sh010.0009.ma sh010.0010.ma scene.blend1 fx_bak9.hip fx_bak10.hip",
		"wood.1001.tx wood.1002.tx", ".git/objects/10/01 .git/objects/10/02 .thumbnails/poster.png",
		"beauty.1002.462520b3.temp.exr<", "beauty.1002.exr.tmp! beauty.1003.exr.part beauty.1003.exr~ beauty.1004.exr.4711 beauty.1001.exr.tmp.99",
		".beauty.1002.exr.Xy12Zq ._beauty.1001.exr .DS_Store .nfs000123", "beauty.1002.exr.mantra_checkpoint beauty.1002_part.exr< beauty.1002.tmp.exr<",
		".~tmp~/beauty.1001.exr",
	} {
		for _, frames := range []string{"1001-1004", "8-11,1001-1004"} {
			paths := slices.Concat(strings.Fields(beside), named("beauty.%04d.exr", 1001, 4), named("beauty.%04d.exr", 8, 4))
			if got := summary(treeOf(frames, paths...), Options{}); got != "complete" {
				t.Errorf("frames %s beside %s: %s", frames, beside, got)
			}
		}
	}
}

func TestNoWordInANameExcusesAGap(t *testing.T) {
	for _, beside := range []string{
		"poster.1001.jpg", "slate_roof.1001.exr slate_roof.1002.exr", "thumb_256.png thumb_512.png", "IMG_4032.jpg IMG_4033.jpg", "depth_1.png depth_2.png",
		"textures/wood.1001.exr textures/wood.1002.exr textures/wood.1011.exr", "sourceimages/hero/skin_1001.tif", "skin_udim.1001.png",
		".thumbnails/1001.png", ".staging/depth/1001/depth.exr", ".depth.1001.exr", "depth1001L.png", "depth.exr1001", "depth.1001.rat",
		"shot_1001_depth.exr", "depth_2x1001.exr", "beauty.1002L.exr", "beauty.1001.part.exr beauty.1002.part.exr", "beauty.1001.exr.webp beauty.1002.exr.webp",
		"1001/depth/image.exr", "frame_1001/smoke.vdb", "1001/depth.exr.tmp", "depth_1001_20270104.png depth_1002_20270105.png",
	} {
		paths := slices.Concat(strings.Fields(beside), named("beauty.%04d.exr", 1001, 4))
		if got := summary(treeOf("1001-1004", paths...), Options{Trust: Patterns{"*"}}); !strings.HasPrefix(got, "un") {
			t.Errorf("beside %s: %s", beside, got)
		}
	}
}

func TestNamesThatCouldBeMisread(t *testing.T) {
	for _, test := range []struct{ frames, paths, want string }{
		{"1-2", "a.-001.png a.-002.png", "unfinished | a.####.png: missing 1-2"},
		{"1-2", "a-0001.png a-0002.png", "complete"},
		{"-2-1", "a.-002.png a.-001.png a.0000.png a.0001.png b_-0002.png b_-0001.png b_0000.png b_0001.png", "complete"},
		{"-2-0", "a-0002.png a-0001.png a0000.png -2.png -1.png 0.png", "complete"},
		{"-3--1", "a.-3.png a.-1.png", "unfinished | a.##.png: missing -2"},
		{"1-2", "light1.0001.exr light2.0001.exr", "unfinished | light1.####.exr: missing 2 | light2.####.exr: missing 2"},
		{"1-2", "w_001.0001.exr w_002.0001.exr", "unfinished | w_001.####.exr: missing 2 | w_002.####.exr: missing 2"},
		{"1-2", "w_001.0500.exr w_002.0500.exr", "unfinished | w_001.####.exr: missing 1-2 | w_002.####.exr: missing 1-2"},
		{"1-2", "a.0001.id_1.exr a.0001.id_2.exr", "unfinished | a.####.id_1.exr: missing 2 | a.####.id_2.exr: missing 2"},
		{"1-2", "a.10001.exr a.10002.exr", "unfinished | a.#####.exr: missing 1-2"},
		{"1001", "a.1001.exr depth_0993.exr", "unfinished | depth_####.exr: missing 1001"},
		{"1001", "a.1001.exr b1x.png b2x.png b3x.png b4x.png b5x.png", "unfinished | b#x.png: missing 1001"},
		{"1", "a.1.exr depth.1.462520b3.temp.exr", "unfinished | depth.#.exr: missing 1"},
		{"1", "a.1.exr depth.1.exr.tmp", "unfinished | depth.#.exr: missing 1"},
		{"1", "a.1.exr .depth.1.exr.Xy12Zq", "unfinished | depth.#.exr: missing 1"},
		{"1", "a.1.exr .~tmp~/depth.1.exr", "unfinished | depth.#.exr: missing 1"},
		{"1", ".old/a.1.exr", "no_frames"},
		{"1001-1002", "a.1001.exr a.1002.exr tex/wood.1001.exr<", "unfinished | tex/wood.####.exr: missing 1002; cut short or damaged 1001"},
		{"1001-1002", "a.1001.exr a.1002.exr tex/=1001-1002 tex/a.1001.exr", "unfinished | tex/a.####.exr: missing 1002"},
		{"1001-1002", "render/a.1001.exr render/a.1002.exr render/texture/a.1001.exr", "unfinished | render/texture/a.####.exr: missing 1002"},
		{"1-5x2", "a.1.exr a.2.exr! a.5.exr", "unfinished | a.#.exr: missing 3"},
		{"1-3", "a.1.exr> a.2.exr a.3.exr*", "unfinished | a.#.exr: partly never written 3; different size or channels 1"},
		{"1", "a.1.exr hero.abc+", "unfinished | hero.abc: still being written"},
		{"1-2", "%b.##.exr %old/ %x/*.tga a.1.exr a.2.exr b.01.exr b.02.exr.tmp d/old/c.1.exr d/x/c.1.tga", "complete"},
		{"1-2", "%[!a]* %[#]* a.1.exr a.2.exr b.1.exr #.1.exr", "complete"},
		{"1-2", "%[!a]* a.1.exr b.1.exr b.2.exr", "unfinished | a.#.exr: missing 2"},
		{"1-2", "sq_0002_a.1.exr sq_0002_a.2.exr review/sq_0002_thumbnail.png", "complete"},
		{"1-2", "a.1.exr a.2.exr b_1_20270104.png", "unchecked"},
		{"1-2", "a001L.exr a002L.exr a002R.exr", "unchecked"},
		{"1-2", "seq_0001/a.exr seq_0002/a.exr seq_0002/b.exr", "unchecked"},
		{"1", "%[ a.1.exr", `the attribute user.realmfs.frames.ignore that applies to "." is wrong: "[" is not a pattern such as '*.jpg' or 'render/fog.*'`},
	} {
		if got := summary(treeOf(test.frames, strings.Fields(test.paths)...), Options{}); got != test.want {
			t.Errorf("%s with frames %s:\n got %s\nwant %s", test.paths, test.frames, got, test.want)
		}
	}
}
