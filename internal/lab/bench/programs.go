package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
)

// Writes says how files are opened and written. It is a flag value.
type Writes string

const (
	// Plain saves every file alike: in writes of Chunk bytes, with O_EXCL if it is new, and with
	// a last write into its header if there were several. Sizes are uniform from Size to MaxSize.
	Plain Writes = "plain"
	// Mixed saves each file as one of several real programs would. Sizes run from Size to
	// MaxSize and favour the small. Without a MaxSize they lie within half of Size around it.
	Mixed Writes = "mixed"
)

func (w Writes) String() string { return string(w) }

// Type names the value in a command's help.
func (*Writes) Type() string { return "kind" }

// Set implements pflag.Value.
func (w *Writes) Set(text string) error {
	if Writes(text) != Plain && Writes(text) != Mixed {
		return fmt.Errorf("%q is neither %s nor %s", text, Plain, Mixed)
	}
	*w = Writes(text)
	return nil
}

// program is how one kind of software opens and writes a file.
type program struct {
	access    int  // O_WRONLY or O_RDWR.
	exclusive bool // It makes a file with O_EXCL, and not with O_TRUNC.
	temporary bool // It makes even a new file under another name, and renames it.

	preamble    []int // The lengths of its first writes.
	least, most int   // Of each later write.
	patches     bool  // It goes back to write the header last.
}

// programs are equally likely. Recorded figures depend on every value here.
var programs = []program{
	// cp
	{access: os.O_WRONLY, exclusive: true, least: 128 << 10, most: 128 << 10},
	// fopen and fwrite, with the C library's buffer
	{access: os.O_WRONLY, least: 8 << 10, most: 8 << 10},
	// An image library: a few fields, compressed blocks of scan lines, and their offsets.
	{access: os.O_WRONLY, preamble: []int{8, 331, 1080}, least: 9_001, most: 200_003, patches: true},
	// A library for caches and TIFF files, which may read what it has written.
	{access: os.O_RDWR, preamble: []int{96}, least: 64 << 10, most: 64 << 10, patches: true},
	// A script that has the whole file in memory, and saves it safely by way of mkstemp.
	{access: os.O_RDWR, exclusive: true, temporary: true, least: gib, most: gib},
}

func (c Config) drawProgram(how way, random *rand.Rand) program {
	if c.Writes == Mixed {
		return programs[random.IntN(len(programs))]
	}
	p := plainProgram(c.Chunk)
	p.exclusive = how == wayNew
	return p
}

func plainProgram(chunk int64) program {
	return program{access: os.O_WRONLY, least: int(chunk), most: int(chunk), patches: true}
}

func (c Config) drawSize(random *rand.Rand) int {
	switch {
	case c.Writes != Mixed:
		return int(c.Size) + random.IntN(int(max(c.MaxSize-c.Size, 0))+1)
	case c.MaxSize <= c.Size:
		return int(c.Size-c.Size/2) + random.IntN(int(c.Size))
	}
	// A file that is four times as large is half as likely. From 100 KiB to 100 MiB, the
	// median is then 376 KiB and the mean 3.1 MiB, and one file in 14 has over 10 MiB.
	small, large := 1/math.Sqrt(float64(c.Size)), 1/math.Sqrt(float64(c.MaxSize))
	root := large + random.Float64()*(small-large)
	return min(max(int(1/(root*root)), int(c.Size)), int(c.MaxSize))
}

// creating returns the flags with which the program opens a name that may not exist.
func (p program) creating() int {
	if p.exclusive {
		return p.access | os.O_CREATE | os.O_EXCL
	}
	return p.access | os.O_CREATE | os.O_TRUNC
}

// writeFile streams data as the program would, and then writes the header, if any, over its start.
func (p program) writeFile(client FS, name string, flag int, data, header []byte, fsync bool) error {
	out, err := client.Open(name, flag)
	if err != nil {
		return err
	}
	for i, offset := 0, 0; offset < len(data) && err == nil; i++ {
		length := p.least + rand.IntN(p.most-p.least+1)
		if i < len(p.preamble) {
			length = p.preamble[i]
		}
		piece := data[offset:min(offset+length, len(data))]
		_, err = out.WriteAt(piece, int64(offset))
		offset += len(piece)
	}
	if err == nil && header != nil {
		_, err = out.WriteAt(header, 0)
	}
	if err == nil && fsync {
		err = out.Sync()
	}
	return errors.Join(err, out.Close())
}
