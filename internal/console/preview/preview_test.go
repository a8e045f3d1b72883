package preview

import (
	"bytes"
	"errors"
	"image/jpeg"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func written(t *testing.T, name, arguments string) []byte {
	labtest.NeedTool(t, "oiiotool")
	path := filepath.Join(t.TempDir(), name)
	if output, err := exec.Command("oiiotool", append(strings.Fields(arguments), "-o", path)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func (t *Tool) of(test *testing.T, frame []byte) (Pictures, error) {
	return t.Make(test.Context(), bytes.NewReader(frame), int64(len(frame)))
}

func TestKindsOfFrame(t *testing.T) {
	// A fifth of full light is 124 on a display. The other formats have display values already.
	const fifth = "--pattern constant:color=0.2 64x36 "
	for name, test := range map[string]struct {
		arguments string
		want      int
	}{
		"depth.exr":    {fifth + "1 --chnames Z", 124},
		"layers.exr":   {fifth + "6 --chnames a.R,a.G,a.B,b.R,b.G,b.B", 124},
		"deep.exr":     {fifth + "4 --ch R,G,B,A=1.0,Z=R --deepen", 124},
		"overscan.exr": {fifth + "3 --origin -16-9 --fullsize 32x18+0+0", 124},
		"plate.dpx":    {fifth + "3 -d uint10", 51},
		"matte.tif":    {fifth + "3 -d uint16", 51},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frame := written(t, name, test.arguments)
			pictures, err := Find().of(t, frame)
			if err != nil {
				t.Fatal(err)
			}
			picture, err := jpeg.Decode(bytes.NewReader(pictures.Thumbnail))
			if err != nil {
				t.Fatal(err)
			}
			_, green, _, _ := picture.At(96, 54).RGBA()
			if got := int(green >> 8); picture.Bounds().Dx() != 192 || got < test.want-3 || got > test.want+3 {
				t.Errorf("the thumbnail is %v with the value %d, want %d", picture.Bounds(), got, test.want)
			}
		})
	}
}

func TestAFrameThatNeedsTooMuchMemoryFails(t *testing.T) {
	bomb := written(t, "bomb.exr", "--pattern checker 8x8 4 --fullsize 40000x40000+0+0") // That is 24 GiB of pixels.
	if _, err := Find().of(t, bomb); !errors.Is(err, ErrUndecodable) {
		t.Errorf("got %v", err)
	}
}

func TestAToolThatHangsIsStopped(t *testing.T) {
	tool := &Tool{Path: filepath.Join(t.TempDir(), "oiiotool"), Time: 100 * time.Millisecond, MemoryBytes: 1 << 30}
	if err := os.WriteFile(tool.Path, []byte("#!/bin/sh\nsleep 600\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	if _, err := tool.of(t, []byte("SDPX")); !errors.Is(err, ErrTooSlow) {
		t.Errorf("got %v", err)
	}
	if _, err := tool.of(t, []byte("ffconcat version 1.0\nfile /etc/passwd\n")); !errors.Is(err, ErrUnsupported) {
		t.Errorf("a playlist gave %v", err)
	}
}
