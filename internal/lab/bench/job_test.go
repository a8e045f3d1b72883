package bench

import (
	"errors"
	"os"
	"testing"
)

func TestTheUsualJobHas870Misses(t *testing.T) {
	job := UsualJob()
	if misses := job.answers() - job.Libraries - job.Textures - 1; misses != 870 {
		t.Errorf("%d misses", misses)
	}
}

func TestATaskNoticesWrongAnswers(t *testing.T) {
	job := Job{Libraries: 4, SearchPath: 3, Textures: 12, Plates: 3, FileSize: 5000}
	for flaw, spoil := range map[string]func(Mount) error{
		"a library is early":    func(m Mount) error { return m.Link(libraryAt("job", 2, 2), libraryAt("job", 0, 2)) },
		"a library is missing":  func(m Mount) error { return m.Unlink(libraryAt("job", 0, 3)) },
		"a texture is too long": func(m Mount) error { return os.Truncate(m.at(textureAt("job", 11)), 5001) },
		"a texture is another":  func(m Mount) error { return job.saveAs(m, "other", textureAt("job", 3)) },
		"a plate is missing":    func(m Mount) error { return m.Rename("job/plates/"+frameName(1), "job/plates/other") },
		"a plate is extra":      func(m Mount) error { return job.save(m, "job/plates/other", false) },
	} {
		mount := Mount(t.TempDir())
		if err := errors.Join(job.Publish(mount, "job", 1), job.RunTask(mount, "job", 0, false), job.CheckFrame(mount, "job", 0), spoil(mount)); err != nil {
			t.Fatal(err)
		}
		if err := job.RunTask(mount, "job", 1, false); !errors.Is(err, errWrong) {
			t.Errorf("%s, and the task says: %v", flaw, err)
		}
	}
}

func (j Job) saveAs(client FS, name, target string) error {
	return errors.Join(j.save(client, name, false), client.Rename(name, target))
}
