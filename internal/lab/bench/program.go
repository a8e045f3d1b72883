package bench

import (
	"errors"
	"math/rand/v2"
	"os"
)

// A program is the system calls with which some tool writes a file.
type program struct {
	access            int
	shortest, longest int  // A write's size is uniform between these.
	headerLast        bool // It goes back to fill in the first block.
	fsync             bool
}

// These have the median writes that strace showed. None of the real ones calls fsync.
var (
	blender  = program{access: os.O_WRONLY, shortest: 10_000, longest: 50_000, headerLast: true} // Through OpenEXR.
	oiiotool = program{access: os.O_WRONLY, shortest: 4096, longest: 4096}
	maketx   = program{access: os.O_RDWR, shortest: 5_000, longest: 25_000}
)

func inChunks(size int, fsync bool) program {
	return program{access: os.O_WRONLY, shortest: size, longest: size, headerLast: true, fsync: fsync}
}

// program picks who makes a save. Blender writes under the final name, and the others rename.
func (c Config) program(how way, random *rand.Rand) program {
	if !c.RealWrites {
		return inChunks(int(c.Chunk), c.Fsync)
	}
	chosen := blender
	if how == wayRename {
		chosen = []program{oiiotool, maketx}[random.IntN(2)]
	}
	chosen.fsync = c.Fsync
	return chosen
}

func (p program) create(client FS, name string, data []byte) error {
	return p.write(client, name, p.access|os.O_CREATE|os.O_TRUNC, data, nil)
}

// write streams data, and then writes the header, if any, over its start.
func (p program) write(client FS, name string, flag int, data, header []byte) error {
	out, err := client.Open(name, flag)
	if err != nil {
		return err
	}
	for offset := 0; offset < len(data) && err == nil; {
		end := min(offset+p.shortest+rand.IntN(p.longest-p.shortest+1), len(data))
		_, err = out.WriteAt(data[offset:end], int64(offset))
		offset = end
	}
	if err == nil && header != nil {
		_, err = out.WriteAt(header, 0)
	}
	if err == nil && p.fsync {
		err = out.Sync()
	}
	return errors.Join(err, out.Close())
}
