package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
)

// loneSaves times saves with nothing beside them.
func loneSaves(r *run, c Config) error {
	for _, kind := range []struct {
		name        string
		by          program
		how         way
		size, times int
	}{
		{"24 MiB as EXR", blender, wayNew, 24 * mib, 1},
		{"1 MiB by rename", maketx, wayRename, mib, 10},
		{"16 MiB by 4 KiB", oiiotool, wayNew, 16 * mib, 1},
	} {
		kind.by.fsync = c.Fsync
		files := addFiles(r.shots[0].folders, kind.times*max(c.Count, 1))
		err := r.step(kind.name, slices.Repeat([]int{writer}, len(files)), func(w *worker, i int) error {
			r.recorder.postpone(files[i], writer)
			return w.saveAs(kind.by, kind.size, files[i], kind.how, opSave)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A largeFile keeps its bytes in memory, so that making and checking them is not timed.
type largeFile struct {
	*run
	name      string
	data, got []byte
}

func (r *run) newLargeFile(size int) largeFile {
	f := largeFile{r, r.root + "/large", make([]byte, size), make([]byte, size+1)} // One more, to notice a file that is too long.
	generate(f.data, rand.Uint64(), 0)
	return f
}

func (f largeFile) write(client FS) error {
	return inChunks(mib, f.config.Fsync).create(client, f.name, f.data)
}

// A reading fills the start of p from a file, and returns how many bytes it got.
type reading func(from File, p []byte) (int, error)

// timeReading adds a step in which the reader opens the file, reads and closes it.
func (f largeFile) timeReading(name string, read reading, want []byte) error {
	clear(f.got) // This also takes the buffer's page faults.
	size := 0
	err := f.timeOnce(name, f.reader(), len(want), func(client FS) (err error) {
		size, err = readFile(client, f.name, read, f.got)
		return err
	})
	if err == nil {
		f.verdict(name, sameBytes(f.got[:size], want))
	}
	return err
}

func readFile(client FS, name string, read reading, p []byte) (int, error) {
	from, err := client.Open(name, os.O_RDONLY)
	if err != nil {
		return 0, err
	}
	size, err := read(from, p)
	return size, errors.Join(err, from.Close())
}

func sameBytes(got, want []byte) error {
	if !bytes.Equal(got, want) {
		return fmt.Errorf("%w: the %d bytes read are not the %d written", errWrong, len(got), len(want))
	}
	return nil
}

// inOrder reads to the file's end, in calls of one size.
func inOrder(chunk int) reading {
	return func(from File, p []byte) (size int, err error) {
		var n int
		for ; size < len(p) && err == nil; size += n {
			n, err = from.ReadAt(p[size:min(size+chunk, len(p))], int64(size))
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return size, err
	}
}

// mapped copies a file out of a private mapping, which is how USD reads.
func mapped(from File, p []byte) (int, error) {
	open, ok := from.(*descriptor)
	if !ok {
		return 0, errNeedsMounts
	}
	var stat syscall.Stat_t
	if err := call("fstat", open.name, func() error { return syscall.Fstat(open.number, &stat) }); err != nil {
		return 0, err
	}
	var pages []byte
	err := call("mmap", open.name, func() (err error) {
		pages, err = syscall.Mmap(open.number, 0, int(stat.Size), syscall.PROT_READ, syscall.MAP_PRIVATE)
		return err
	})
	if err != nil {
		return 0, err
	}
	size := copy(p, pages)
	return size, syscall.Munmap(pages)
}

func oneStream(r *run, c Config) error {
	f := r.newLargeFile(c.Count * mib)
	if err := r.timeOnce("stream written", writer, len(f.data), f.write); err != nil {
		return err
	}
	return f.timeReading("stream read", inOrder(mib), f.data)
}

const (
	usualTiles   = 3000 // So many are read from a texture of usualTexture bytes. The two scale together.
	usualTexture = 96 * mib
	tileSize     = 7000 // The largest read of a .tx file that strace showed.
)

// texture reads different tiles in a random order, as a renderer's texture cache does.
func texture(r *run, c Config) error {
	count := max(c.Count, 1)
	f := r.newLargeFile(count * usualTexture / usualTiles)
	if err := f.write(r.Clients[writer]); err != nil {
		return err
	}
	// A mount gets no lease in the first second after a change, and real textures are older than that.
	sleep(r.ctx, c.Duration)
	chosen := rand.New(rand.NewPCG(c.Seed, 0)).Perm(len(f.data) / tileSize)[:count]
	var want []byte
	for _, tile := range chosen {
		want = append(want, f.data[tile*tileSize:][:tileSize]...)
	}
	tiles := func(from File, p []byte) (int, error) {
		for i, tile := range chosen {
			if _, err := from.ReadAt(p[i*tileSize:][:tileSize], int64(tile*tileSize)); err != nil {
				return 0, err
			}
		}
		return len(want), nil
	}
	if err := errors.Join(f.timeReading("tiles, cold", tiles, want), f.timeReading("tiles again", tiles, want)); err != nil {
		return err
	}
	// The last two steps are warm, but the tiles cover only a fifth of the file.
	size, err := readFile(r.Clients[r.reader()], f.name, inOrder(mib), f.got)
	if err != nil {
		return err
	}
	r.verdict("the whole texture", sameBytes(f.got[:size], f.data))
	return errors.Join(f.timeReading("8 KiB reads", inOrder(8<<10), f.data), f.timeReading("mapped", mapped, f.data))
}
