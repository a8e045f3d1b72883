package images_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"image"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/snapshot/frames/images"
)

func check(data []byte) error {
	_, err := images.Check(bytes.NewReader(data), int64(len(data)))
	return err
}

// checkCuts demands that a file is whole, and that no shorter start of it is.
func checkCuts(t *testing.T, data []byte) {
	t.Helper()
	if err := check(data); err != nil {
		t.Fatalf("the whole file: %v", err)
	}
	for size := range len(data) {
		if size > 1500 && size < len(data)-500 && size%53 != 0 {
			continue
		}
		if err := check(data[:size]); !errors.Is(err, images.ErrDamaged) {
			t.Fatalf("cut to %d of %d bytes: %v", size, len(data), err)
		}
	}
}

// written returns the file that oiiotool makes of a noisy picture. The last argument precedes its name.
func written(t *testing.T, name, arguments string) []byte {
	t.Helper()
	labtest.NeedTool(t, "oiiotool")
	path := filepath.Join(t.TempDir(), name)
	words := strings.Fields("--threads 1 --pattern noise 40x70 4 --chnames R,G,B,A -d half " + arguments)
	if output, err := exec.Command("oiiotool", append(words, path)...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestFilesOfOpenImageIO(t *testing.T) {
	const deepen = "--ch R,G,B,A,Z=R --deepen "
	// An EXR must have the flags and the text that show that it is of the intended kind.
	for _, test := range []struct {
		name, arguments string
		flags           uint32
		text            string
	}{
		{"scanline.exr", "-o", 0, ""},
		{"uncompressed.exr", "--compression none -o", 0, ""},
		{"piz.exr", "--compression piz -o", 0, ""},
		{"dwaa.exr", "--compression dwaa -o", 0, ""},
		{"cropped.exr", "--crop 20x33+7+9 -o", 0, ""},
		{"long-header.exr", "--attrib note " + strings.Repeat("x", 9000) + " -o", 0, "xxx"},
		{"tiled.exr", "--tile 16 16 -o", 0x200, "tiledesc"},
		{"mipmap.exr", "--tile 16 16 -otex", 0x200, "tiledesc"},
		{"multi-part.exr", "--dup --ch R --siappend -o", 0x1000, "scanlineimage"},
		{"multi-part-tiled.exr", "--dup --ch R --siappend --tile 16 16 -o", 0x1000, "tiledimage"},
		{"deep.exr", deepen + "-o", 0x800, "deepscanline"},
		{"deep-without-samples.exr", "--mulc 0 " + deepen + "-o", 0x800, "deepscanline"},
		{"deep-tiled.exr", deepen + "--tile 16 16 -o", 0x800, "deeptile"},
		{"deep-multi-part.exr", deepen + "--dup --siappend -o", 0x1800, "deepscanline"},
		{"plain.png", "-d uint8 -o", 0, ""},
		{"plain.jpg", "--ch R,G,B -d uint8 -o", 0, ""},
		{"progressive.jpg", "--ch R,G,B -d uint8 --attrib jpeg:progressive 1 -o", 0, "\xff\xc2"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			data := written(t, test.name, test.arguments)
			flags := binary.LittleEndian.Uint32(data[4:]) & 0x1a00
			if strings.HasSuffix(test.name, ".exr") && flags != test.flags || !bytes.Contains(data, []byte(test.text)) {
				t.Fatalf("oiiotool wrote another kind of file, with flags %#x", flags)
			}
			checkCuts(t, data)
			// A writer that allocates the file first leaves zeros where it did not get to.
			if check(slices.Concat(data[:len(data)/4], make([]byte, len(data)))) == nil {
				t.Error("a file that ends in zeros counts as whole")
			}
			for random := rand.New(rand.NewPCG(1, 2)); random.IntN(500) > 0; { // None of these may panic or hang.
				data[random.IntN(len(data))] = byte(random.Uint32())
				_ = check(data)
			}
		})
	}
}

func TestCutDPXAndTIFF(t *testing.T) {
	for name, arguments := range map[string]string{
		"10-bit.dpx":     "--ch R,G,B -d uint10 -o",
		"big-endian.dpx": "-d uint16 --attrib oiio:Endian big -o",
		"strips.tif":     "-d uint8 --attrib tiff:RowsPerStrip 8 -o",
		"raw.tif":        "-d float --compression none -o",
		"tiles.tif":      "-d uint16 --tile 16 16 -o",
		"pages.tif":      "-d uint8 --dup --siappend -o",
		"big.tif":        "-d uint8 --attrib tiff:bigtiff 1 -o",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := written(t, name, arguments)
			checkCuts(t, data)
			for random := rand.New(rand.NewPCG(1, 2)); random.IntN(500) > 0; { // None of these may panic or hang.
				data[random.IntN(len(data))] = byte(random.Uint32())
				_ = check(data)
			}
		})
	}
}

func TestCineonIsHeldToTheSizeInItsHeader(t *testing.T) {
	data := make([]byte, 3000)
	copy(data, "\x80\x2a\x5f\xd7\x00\x00\x08\x00")
	if check(data) == nil {
		t.Error("a file whose size is not filled in counts as whole")
	}
	binary.BigEndian.PutUint32(data[20:], uint32(len(data)))
	checkCuts(t, data)
}

// A renderer that dies after the last chunk has not yet filled in the table of offsets.
func TestEXRWithAnOffsetMissing(t *testing.T) {
	const chunks, chunkSize = 70, 8 + 40*4*2
	data := written(t, "a.exr", "--compression none -o")
	table := len(data) - chunks*(8+chunkSize)
	for i := range chunks {
		broken := slices.Clone(data)
		clear(broken[table+8*i:][:8])
		if check(broken) == nil {
			t.Fatalf("without offset %d the file counts as whole", i)
		}
	}
}

func TestJPEGThatIsCutAfterItsThumbnail(t *testing.T) {
	var plain bytes.Buffer
	if err := jpeg.Encode(&plain, image.NewGray(image.Rect(0, 0, 8, 8)), nil); err != nil {
		t.Fatal(err)
	}
	segment := binary.BigEndian.AppendUint16([]byte("\xff\xd8\xff\xe1"), uint16(2+plain.Len()))
	checkCuts(t, slices.Concat(segment, plain.Bytes(), plain.Bytes()[2:]))
}

// meter counts the bytes that are read, and fails beyond a point.
type meter struct {
	data            []byte
	read, failsFrom int
}

func (m *meter) ReadAt(p []byte, offset int64) (int, error) {
	if int(offset) >= m.failsFrom {
		return 0, syscall.EIO
	}
	m.read += len(p)
	return bytes.NewReader(m.data).ReadAt(p, offset)
}

func TestLittleIsReadAndAFailedReadIsNoVerdict(t *testing.T) {
	var large bytes.Buffer
	if err := (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&large, image.NewGray(image.Rect(0, 0, 999, 999))); err != nil {
		t.Fatal(err)
	}
	for _, data := range [][]byte{large.Bytes(), written(t, "a.exr", "--resample 500x500 --compression none -o")} {
		m := &meter{data: data, failsFrom: len(data)}
		if _, err := images.Check(m, int64(len(data))); err != nil || m.read > 20<<10 {
			t.Errorf("got %v after reading %d of %d bytes", err, m.read, len(data))
		}
		m.failsFrom /= 2
		if _, err := images.Check(m, int64(len(data))); !errors.Is(err, syscall.EIO) {
			t.Errorf("got %v, want EIO", err)
		}
	}
}
