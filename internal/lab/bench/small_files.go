package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
)

// A source is a tree of small files on the local disk, for the real tar and rsync to copy.
type source struct {
	*run
	local  Mount // It has the tree in sourceTop.
	names  []string
	data   [][]byte
	walked string // What walkCommand prints for it.
}

const sourceTop = "tree"

var walkCommand = []string{"find", sourceTop, "-type", "f", "-printf", `%p %s %m %Ts\n`, "-o", "-printf", `%p %y %m\n`}

// withSource makes --count files of 1 byte to 32 KiB, mostly small, 25 to a directory.
func (r *run) withSource(use func(source) error) (err error) {
	dir, err := os.MkdirTemp("", "realmfs-bench-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	s, random := source{run: r, local: Mount(dir)}, rand.New(rand.NewPCG(r.config.Seed, 0))
	var dirs []string
	for i := range r.config.Count {
		name := fmt.Sprintf("%s/package%d/module%d/%d.py", sourceTop, i/250, i/25, i)
		data := make([]byte, 1+random.IntN(1024<<random.IntN(6)))
		generate(data, rand.Uint64(), 0)
		s.names, s.data, dirs = append(s.names, name), append(s.data, data), append(dirs, path.Dir(name))
	}
	err = makeAll(s.local, sourceTop, dirs)
	for i := 0; i < len(s.names) && err == nil; i++ {
		err = inChunks(mib, false).create(s.local, s.names[i], s.data[i])
	}
	if err != nil {
		return err
	}
	// With the present time, a copy would look right even if setting its time were lost.
	if _, err = r.execute(s.local, ".", "find", sourceTop, "-exec", "touch", "-d", "2020-02-02", "{}", "+"); err != nil {
		return err
	}
	if s.walked, err = r.execute(s.local, ".", walkCommand...); err != nil {
		return err
	}
	return use(s)
}

// timeCommand adds a step in which a command runs in the benchmark's directory.
func (r *run) timeCommand(name string, client int, command ...string) (output string, err error) {
	err = r.timeOnce(name, client, 0, func(client FS) (err error) {
		output, err = r.execute(client, r.root, command...)
		return err
	})
	return output, err
}

// checkCopy walks the copy and then reads it. Each is done through on, which supplies the client.
func (s source) checkCopy(on func(name string, do func(FS) error) error) error {
	var walked string
	err := on("walked, cold", func(client FS) (err error) {
		walked, err = s.execute(client, s.root, walkCommand...)
		return err
	})
	if err != nil {
		return err
	}
	s.verdict("the walk", sameLines(strings.Split(walked, "\n"), strings.Split(s.walked, "\n")))
	got := make([][]byte, len(s.names))
	for i := range got {
		got[i] = make([]byte, len(s.data[i])+1)
	}
	err = on("read, cold", func(client FS) error {
		for i, name := range s.names {
			size, err := readFile(client, s.root+"/"+name, inOrder(mib), got[i])
			if err != nil {
				return err
			}
			got[i] = got[i][:size]
		}
		return nil
	})
	for i := 0; i < len(got) && err == nil; i++ {
		s.verdict(s.names[i], sameBytes(got[i], s.data[i]))
	}
	return err
}

// sameLines compares two listings, in any order.
func sameLines(got, want []string) error {
	slices.Sort(got)
	for _, line := range want {
		if _, found := slices.BinarySearch(got, line); !found {
			return fmt.Errorf("%w: %q is not listed", errWrong, line)
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%w: %d lines are listed, want %d", errWrong, len(got), len(want))
	}
	return nil
}

func untar(r *run, _ Config) error {
	return r.withSource(func(s source) error {
		if _, err := r.execute(s.local, ".", "tar", "-cf", "archive", sourceTop); err != nil {
			return err
		}
		if _, err := r.timeCommand("tar -x", writer, "tar", "-xf", s.local.at("archive")); err != nil {
			return err
		}
		err := s.checkCopy(func(name string, do func(FS) error) error { return r.timeOnce(name, r.reader(), 0, do) })
		if err != nil {
			return err
		}
		if _, err := r.timeCommand("rm -r", writer, "rm", "-r", sourceTop); err != nil {
			return err
		}
		left, err := r.Clients[r.reader()].List(r.root)
		if slices.Contains(left, Entry{sourceTop, true}) {
			err = fmt.Errorf("%w: the tree is still listed", errWrong)
		}
		r.verdict("rm -r", err)
		return nil
	})
}

func rsync(r *run, _ Config) error {
	return r.withSource(func(s source) error {
		if _, err := r.timeCommand("rsync -a", writer, "rsync", "-a", s.local.at(sourceTop), "."); err != nil {
			return err
		}
		return s.checkCopy(func(_ string, do func(FS) error) error { return do(r.Clients[r.reader()]) })
	})
}

// fillDirectory makes a directory of files, most of them empty to save time, and returns each one's size and name.
// It uses the library if it can, since a kernel lets only one caller at a time make a name in a directory.
func (r *run) fillDirectory(dir string, count int) (made []string, err error) {
	writers, width := append([]FS{r.Clients[writer]}, r.Clients[r.reader()+1:]...), setupWidth
	if r.Extra != nil {
		var disconnect func() error
		if writers, disconnect, err = r.Extra(r.ctx, bulkClients); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, disconnect()) }()
		width *= len(writers)
	}
	if err := r.Clients[writer].Mkdir(dir); err != nil {
		return nil, err
	}
	made = make([]string, count)
	return made, parallel(count, width, func(lane, i int) error {
		var data []byte
		if i%16 == 0 {
			data = make([]byte, 1+i%blockSize)
			generate(data, rand.Uint64(), 0)
		}
		made[i] = fmt.Sprint(len(data), " ", frameName(i))
		return errors.Join(r.ctx.Err(), inChunks(mib, false).create(writers[lane%len(writers)], dir+"/"+frameName(i), data))
	})
}

func listing(r *run, c Config) error {
	dir := r.root + "/listed"
	want, err := r.fillDirectory(dir, c.Count)
	if err != nil {
		return err
	}
	const name = "ls -l, cold"
	output, err := r.timeCommand(name, r.reader(), "ls", "-l", "--block-size=1", "--time-style=+", "--literal", path.Base(dir))
	if err != nil {
		return err
	}
	var got []string
	for line := range strings.Lines(output) {
		if fields := strings.Fields(line); len(fields) > 2 { // The first line has only a total.
			got = append(got, strings.Join(fields[len(fields)-2:], " "))
		}
	}
	r.verdict(name, sameLines(got, want))
	return nil
}
