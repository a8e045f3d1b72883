package frames

import (
	"fmt"
	"strings"
	"testing"
)

func TestFold(t *testing.T) {
	for paths, want := range map[string]string{
		"b.1002.exr b.1001.exr b.1003.exr b.1005.exr": "[{b.1001-1003.exr 3} {b.1005.exr 1}]",
		"v2/a.9.exr v2/a.10.exr v3/a.11.exr":          "[{v2/a.9-10.exr 2} {v3/a.11.exr 1}]",
		"a.01.exr a.002.exr a.02.png":                 "[{a.01.exr 1} {a.002.exr 1} {a.02.png 1}]",
		"cut.mp3 cut.mp4 take1.mp4 take2.mp4":         "[{cut.mp3 1} {cut.mp4 1} {take1-2.mp4 2}]",
		"v1/notes v2/notes 7 8 f.1 f.2":               "[{7-8 2} {f.1-2 2} {v1/notes 1} {v2/notes 1}]",
		"99999999999999999998 99999999999999999999":   "[{99999999999999999998 1} {99999999999999999999 1}]",
	} {
		if got := fmt.Sprint(Fold(strings.Fields(paths))); got != want {
			t.Errorf("%s fold into %s, not %s", paths, got, want)
		}
	}
}
