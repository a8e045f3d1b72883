package client_test

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

// rollBackShot returns the directory "shot" to its oldest snapshot.
func (w *world) rollBackShot() {
	w.t.Helper()
	time.Sleep(time.Second) // For word of the last closes.
	w.ok(second(w.b.Rollback(w.ctx, client.Place{Dir: w.ref("shot")}, w.snapshotsOf("shot")[0], client.RestoreOptions{})))
}

func TestARollbackBringsBackWhetherAFileIsUnfinished(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "shot")
		w.save(w.a, "shot/whole", []byte("frame"))
		half, whole := w.halfSaved(w.b, "shot/half"), w.ref("shot/whole")
		time.Sleep(time.Second)
		w.mkdir(w.b, "shot/.snap/s")
		w.ok(half.Close(w.ctx))
		w.ok(second(w.a.SetAttr(w.ctx, w.ref("shot/whole"), client.AttrChange{Abandoned: new(true)})))
		w.rollBackShot()
		w.equal("the whole frame is unfinished", w.stat(w.b, "shot/whole").Writing, false)
		w.equal("the half frame is unfinished", w.stat(w.b, "shot/half").Writing, true)
		w.equal("the inode of the whole frame", w.ref("shot/whole").Ino, whole.Ino)
	})
}

func TestARollbackBringsBackTheHistoriesOfRenamedFilesAndDirectories(t *testing.T) {
	run(t, func(w *world) {
		fs := w.a.FS()
		for _, dir := range []string{"shot", "shot/v1", "shot/v2"} {
			w.mkdir(w.a, dir)
			w.save(w.a, dir+"/f.1", []byte("one"))
			w.save(w.a, dir+"/f.2", []byte("two"))
		}
		for _, name := range []string{"elsewhere", "shot/scratch.3"} { // The second comes through a name that the first has had.
			w.save(w.a, "scratch.3", []byte("three"))
			w.ok(fs.Rename(w.ctx, "scratch.3", name, 0))
		}
		time.Sleep(time.Second)
		w.mkdir(w.b, "shot/.snap/s")
		for _, move := range [][2]string{{"f.2", "f.3"}, {"f.1", "f.2"}, {"v2", "v3"}, {"v1", "v2"}, {"scratch.3", "aside"}} {
			w.ok(fs.Rename(w.ctx, "shot/"+move[0], "shot/"+move[1], 0))
		}
		w.rollBackShot()
		for _, name := range []string{"f.1", "f.2", "v1", "v2", "scratch.3"} {
			w.equal("the history of "+name, w.stat(w.b, "shot/"+name).History(), w.stat(w.b, "shot/.snap/s/"+name).History())
		}
	})
}
