package local

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/internal/process/private"
)

func TestUpRefusesWhatAnotherUserControls(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const other = 54321
	plant := func(target, link string) error {
		return errors.Join(os.Symlink(target, link), os.Lchown(link, other, other))
	}
	for name, c := range map[string]struct {
		prepare func(dir, victim string) error
		safe    bool
	}{
		"a new directory in a sticky one": {func(string, string) error { return nil }, true},
		"our own link":                    {func(dir, _ string) error { return errors.Join(os.Mkdir(dir+"2", 0o755), os.Symlink("farm2", dir)) }, true},
		"their link":                      {func(dir, victim string) error { return plant(filepath.Dir(victim), dir) }, false},
		"their directory": {func(dir, victim string) error {
			return errors.Join(os.Mkdir(dir, 0o755), os.Chown(dir, other, other), plant(victim, dir+"/.cluster.json.new"))
		}, false},
		"our directory with their link": {func(dir, victim string) error {
			return errors.Join(os.MkdirAll(dir+"/log", 0o755), plant(victim, dir+"/log/meta.0.log"))
		}, false},
		"a directory open to all": {func(dir, _ string) error {
			return errors.Join(os.Mkdir(dir, 0o755), os.Chmod(dir, 0o777|os.ModeSticky))
		}, false},
		"a parent open to all": {func(dir, _ string) error { return os.Chmod(filepath.Dir(dir), 0o777) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			tmp, victim := t.TempDir(), filepath.Join(t.TempDir(), "victim")
			dir := filepath.Join(tmp, "farm")
			if err := errors.Join(os.Chmod(tmp, 0o777|os.ModeSticky), os.WriteFile(victim, []byte("kept"), 0o600), c.prepare(dir, victim)); err != nil {
				t.Fatal(err)
			}
			if _, err := Prepare(Options{Dir: dir}); c.safe && err != nil || !c.safe && !errors.Is(err, private.ErrShared) {
				t.Errorf("got %v", err)
			}
			beside, _ := os.ReadDir(filepath.Dir(victim))
			if text, _ := os.ReadFile(victim); string(text) != "kept" || len(beside) != 1 {
				t.Errorf("the victim holds %q, and its directory %v", text, beside)
			}
		})
	}
}

func TestPortsAreNotClaimedThroughALink(t *testing.T) {
	tmp, victim := t.TempDir(), t.TempDir()
	keepClaimsIn(t, tmp)
	if err := os.Symlink(victim, filepath.Join(tmp, "realmfs-ports")); err != nil {
		t.Fatal(err)
	}
	err := claimPorts(1, "owner", func(int) error { return nil })
	if made, _ := os.ReadDir(victim); err == nil || len(made) > 0 {
		t.Errorf("got %v, and made %v", err, made)
	}
}
