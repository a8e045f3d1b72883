package take

import (
	"cmp"
	"fmt"
	"path"
	"regexp"

	"github.com/realmfs/realmfs/client"
)

// snapshotStep matches the part of a path that leads into a snapshot.
var snapshotStep = regexp.MustCompile(`(^|/)\.snap/[^/]+/`)

// Names returns those of the take that has written a file, and of the one that has accepted it under its present name. Either
// may be "". The path must be absolute, and have no symbolic links. A writer that no shot above the file declares is given by its id.
func Names(file string, p client.Provenance) (writer, acceptor string) {
	if p.Stamp.Take == 0 && p.Acceptance.Receipt == 0 {
		return "", ""
	}
	for dir := path.Dir(file); dir != "/"; dir = path.Dir(dir) {
		way := snapshotStep.ReplaceAllString(file[len(dir)+1:], "$1")
		for _, t := range takesAt(dir) {
			if t.ID == p.Stamp.Take {
				writer = cmp.Or(writer, t.Name)
			}
			if t.receipt(way) == p.Acceptance.Receipt {
				acceptor = cmp.Or(acceptor, t.Name)
			}
		}
	}
	if writer == "" && p.Stamp.Take != 0 {
		writer = fmt.Sprint("@", p.Stamp.Take) // No name has an @.
	}
	return writer, acceptor
}

// takesAt returns none if they cannot be read.
func takesAt(dir string) Takes {
	shot, err := Open(dir)
	if err != nil {
		return nil
	}
	defer shot.Close()
	all, _ := shot.Takes()
	return all
}
