package frames

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"image"
	"image/png"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/client"
)

// fakeTree has the words of each directory. A word that starts with = is its range, and one
// with % a pattern to ignore. A name may end in these marks:
//
//	/ a directory   ! empty   + open   @ a link   < cut short   ? unreadable   * a hole   > wider
//	' once for each time that it was overwritten   " removed and written anew   ^ written later   % by a clock that lags
//
// The key of a link's target is its path and an @. A directory without words has always
// been empty, unless it has a key.
type fakeTree map[string]string

const marks = `/!+@<?*>'"^%`

var narrow, wide = encode(1), encode(2)

func encode(width int) []byte {
	var data bytes.Buffer
	_ = png.Encode(&data, image.NewGray(image.Rect(0, 0, width, 1)))
	return data.Bytes()
}

func hash(text string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(text))) }

func entryOf(word string) Entry {
	name := strings.TrimRight(word, marks)
	count := func(mark string) int { return strings.Count(word[len(name):], mark) }
	written := int64(1 + count("'") + count(`"`))
	e := Entry{Name: name, Stat: Stat{
		Ino: (hash(name) + uint64(count(`"`))) << 16, Mode: syscall.S_IFREG, Size: 100, Generation: uint64(written), Mtime: written + 2*int64(count("^")), Ctime: written,
		Writing: count("+") > 0,
	}}
	if e.Mtime -= 10 * int64(count("%")); count("'") > 0 {
		e.History.Displaced = written - 1
	}
	switch {
	case count("/") > 0:
		e.Mode = syscall.S_IFDIR
	case count("@") > 0:
		e.Mode = syscall.S_IFLNK
	case count("!") > 0:
		e.Size = 0
	}
	return e
}

func (f fakeTree) List(dir, after string) (Page, error) {
	self, entries := entryOf("/"), []Entry{}
	if _, used := f[dir]; !used {
		self.Mtime = 0
	}
	for word := range strings.FieldsSeq(f[dir]) {
		entry := entryOf(word)
		if self.Mtime += int64(hash(entry.Name)); entry.Name > after && !strings.ContainsAny(word[:1], "=%") {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Name, b.Name) })
	return Page{entries[:min(2, len(entries))], len(entries) > 2, self}, nil
}

func (f fakeTree) Attribute(dir, name string) (value string, _ error) {
	for word := range strings.FieldsSeq(f[dir]) {
		if rule, found := strings.CutPrefix(word, map[string]string{RangeAttribute: "=", IgnoreAttribute: "%"}[name]); found {
			value += rule + "\r\n"
		}
	}
	return value, nil
}

func (f fakeTree) Target(p string) (string, error) { return f[p+"@"], nil }

func (f fakeTree) Earlier(string, uint64, uint64) ([]Snapshot, error) { return nil, nil }

func (f fakeTree) Probe(string, uint64) error { return nil }

func (f fakeTree) KeptRange() (string, error) { return f.Attribute(".", RangeAttribute) }

func (f fakeTree) Read(p string, use func(File) error) error {
	has := func(mark string) bool { return strings.Contains(" "+f[path.Dir(p)], " "+path.Base(p)+mark) }
	data, hole := narrow, len(wide)
	switch {
	case has("?"):
		return syscall.EIO
	case has("<"):
		data = data[:len(data)-1]
	case has(">"):
		data = wide
	case has("*"):
		hole = 40
	}
	return use(File{bytes.NewReader(data), int64(len(data)), int64(hole)})
}

// fakeHistory is a tree with its earlier snapshots, which are named and numbered from 1.
type fakeHistory struct {
	Tree
	earlier []Tree
}

func (f fakeHistory) Earlier(dir string, _, _ uint64) (all []Snapshot, _ error) {
	for i, tree := range f.earlier {
		if dir == "." {
			all = append(all, Snapshot{Tree: tree, Snapshot: client.Snapshot{Name: fmt.Sprint(i + 1), Sequence: uint64(i + 1)}})
		}
	}
	return all, nil
}

func summary(tree Tree, options Options) string {
	report, err := Survey(tree, options)
	if err != nil {
		return err.Error()
	} else if report.Ready != (report.Verdict == Complete) {
		return "ready disagrees with the verdict"
	}
	return strings.Join(slices.Concat([]string{string(report.Verdict)}, report.Faults(), report.Mixtures(), report.OtherOpen), " | ")
}
