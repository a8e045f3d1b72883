package bench

import (
	"fmt"
	"os"
	"path"
)

// A job's catalog makes its tree large, while a task still opens few files.
const (
	filesPerSet  = 1000
	browsedFiles = 260
	// catalogWidth is how many of its files are made at once. They share commits.
	catalogWidth = 128
)

func catalogAt(dir string, n int) string {
	return fmt.Sprintf("%s/catalog/set%d/prop_%06d.usd", dir, n/filesPerSet, n)
}

func (j Job) catalogDirs(dir string) (dirs []string) {
	for n := 0; n < j.Catalog; n += filesPerSet {
		dirs = append(dirs, path.Dir(catalogAt(dir, n)))
	}
	return dirs
}

func makeEmpty(client FS, name string) error {
	return inChunks(mib, false).write(client, name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, nil, nil)
}

func (j Job) publishCatalog(client FS, dir string) error {
	return parallel(j.Catalog, catalogWidth, func(_, n int) error { return makeEmpty(client, catalogAt(dir, n)) })
}

// AddToCatalog publishes one more file, which no task opens.
func (j Job) AddToCatalog(client FS, dir string, version int) error {
	return makeEmpty(client, fmt.Sprintf("%s.v%d", catalogAt(dir, 0), version))
}

// browseCatalog opens files from all over it.
func (j Job) browseCatalog(client FS, dir string) error {
	count, empty := min(j.Catalog, browsedFiles), Job{}
	for k := range count {
		if err := empty.read(client, catalogAt(dir, k*j.Catalog/count), true, empty.newBuffer()); err != nil {
			return err
		}
	}
	return nil
}
