package take

import (
	"errors"
	"os"
	"testing"

	"github.com/realmfs/realmfs/internal/acl"
)

func must(t *testing.T, failures ...error) {
	t.Helper()
	if err := errors.Join(failures...); err != nil {
		t.Fatal(err)
	}
}

func TestANewDirectoryFollowsNoLinkThatTakesItsParentsName(t *testing.T) {
	shot, elsewhere := t.TempDir(), t.TempDir()
	must(t, os.Mkdir(shot+"/out", 0o777), os.Chmod(shot+"/out", 0o777), os.Mkdir(elsewhere+"/key", 0o700))
	dir, err := os.Open(shot)
	must(t, err)
	defer dir.Close()
	swap := func(acl.File) error {
		return errors.Join(os.Rename(shot+"/out", shot+"/aside"), os.Symlink(elsewhere, shot+"/out"))
	}
	maker := &dirMaker{shot: newShot(shot, dir), check: swap}
	_, err = maker.makeDir("out/key")
	must(t, err)
	maker.undo()
	for path, want := range map[string]os.FileMode{elsewhere + "/key": 0o700, shot + "/aside/key": 0o777} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != want {
			t.Errorf("%s is %v, %v, and should have the mode %v", path, info, err, want)
		}
	}
}

func TestADirectoryThatIsInUseDoesNotPassForANewOne(t *testing.T) {
	top := t.TempDir()
	must(t, os.Mkdir(top+"/new", 0o700), os.MkdirAll(top+"/full/secret", 0o700), os.Mkdir(top+"/shared", 0o700), os.Chmod(top+"/shared", 0o750))
	for name, want := range map[string]bool{"new": true, "full": false, "shared": false} {
		dir, err := os.Open(top + "/" + name)
		must(t, err)
		if got, err := isNewDir(dir); got != want || err != nil {
			t.Errorf("%s gives %v, %v", name, got, err)
		}
		must(t, dir.Close())
	}
}
