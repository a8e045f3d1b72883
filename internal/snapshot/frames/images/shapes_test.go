package images_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

func described(t *testing.T, data []byte) images.Image {
	t.Helper()
	image, err := images.Check(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	return image
}

func TestShapeAndPadding(t *testing.T) {
	for name, options := range map[string]string{
		"a.exr": "", "a.png": "-d uint8", "a.jpg": "-d uint8", "progressive.jpg": "-d uint8 --attrib jpeg:progressive 1", "a.dpx": "-d uint16", "a.tif": "-d uint8",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := written(t, name, "--ch R,G,B "+options+" -o")
			plain := described(t, data)
			if plain.Width != 40 || plain.Height != 70 || plain.End != int64(len(data)) {
				t.Errorf("got %+v for %d bytes", plain, len(data))
			}
			if described(t, written(t, name, "--ch R "+options+" -o")).Shape == plain.Shape {
				t.Error("one channel passes for three")
			}
			for _, padding := range [][]byte{{0}, {'\n'}, make([]byte, 9000), bytes.Repeat([]byte{0xff}, 512)} {
				if padded := described(t, slices.Concat(data, padding)); padded != plain {
					t.Errorf("with %d bytes of padding: got %+v, want %+v", len(padding), padded, plain)
				}
			}
			for size := 0; size < len(data)-3; size += 7 {
				if check(slices.Concat(data[:size], make([]byte, 3))) == nil {
					t.Fatalf("cut to %d of %d bytes and padded, it counts as whole", size, len(data))
				}
			}
		})
	}
}

func TestTheNumberOfPagesIsAPartOfTheShape(t *testing.T) {
	if one, two := described(t, written(t, "a.tif", "-d uint8 -o")), described(t, written(t, "a.tif", "-d uint8 --dup --siappend -o")); one.Shape == two.Shape {
		t.Errorf("a TIFF that ends after its first page has the shape %+v of one with two", two.Shape)
	}
}

func TestTheDataWindowIsNoPartOfTheShape(t *testing.T) {
	if full, cropped := described(t, written(t, "a.exr", "-o")), described(t, written(t, "a.exr", "--crop 20x33+7+9 -o")); full.Shape != cropped.Shape {
		t.Errorf("%+v differs from %+v", cropped, full)
	}
}

func TestDPXIsHeldToItsPixelsWhateverSizeItStates(t *testing.T) {
	for _, options := range []string{"-d uint16", "--ch R,G,B -d uint8", "-d uint10", "--ch R,G,B -d uint12", "-d uint10 --attrib dpx:Packing Packed"} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			data := written(t, "a.dpx", "--resample 41x9 "+options+" -o")
			checkCuts(t, data)
			for _, stated := range []int{len(data) * 3 / 4, len(data) + 6144, 0} {
				binary.LittleEndian.PutUint32(data[16:], uint32(stated))
				if check(data) != nil || check(data[:len(data)-1]) == nil || check(data[:len(data)-500]) == nil {
					t.Errorf("a file of %d bytes that states %d is misjudged", len(data), stated)
				}
			}
		})
	}
}

// OpenVDB 10 wrote the file, with two grids of one voxel each.
func TestCutVDB(t *testing.T) {
	data, err := os.ReadFile("testdata/two-grids.vdb")
	if err != nil {
		t.Fatal(err)
	}
	for size := len(data); size > 0; size -= 1 + (len(data)-size)/100 {
		err := images.CheckCache(bytes.NewReader(data[:size]), int64(size))
		if size == len(data) && err != nil || size < len(data) && !errors.Is(err, images.ErrDamaged) {
			t.Fatalf("%d of %d bytes: %v", size, len(data), err)
		}
	}
}
