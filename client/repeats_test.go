package client_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func (w *world) loseFirstAnswers() {
	seen := map[string]bool{}
	intercept(w, wire.Commit, func(request *pb.CommitRequest, _ simnet.Call) simnet.Fate {
		commit := fmt.Sprint(request.Header.Session, request.Number)
		first := !seen[commit]
		seen[commit] = true
		return simnet.Fate{DropReply: first}
	})
}

// A shard does not remember huge inodes, so the answer to a repeat lacks them.
func TestHugeInodesChangeAsUsualThoughEveryFirstAnswerIsLost(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "d")
		w.save(w.a, "d/f", []byte("one"))
		dir, file := w.stat(w.a, "d").Node, w.stat(w.a, "d/f").Node
		w.loseFirstAnswers()
		for _, node := range []client.Node{dir, file} {
			w.ok(w.a.SetXattr(w.ctx, node, "user.a", make([]byte, 63<<10), 0))
			w.ok(w.a.SetXattr(w.ctx, node, "user.b", make([]byte, 63<<10), 0))
		}
		f := w.open(w.a, "d/f", os.O_RDWR)
		for i, word := range []string{"two", "six"} {
			w.write(f, 3+3*i, []byte(word))
			w.ok(f.Sync(w.ctx))
		}
		w.shows(f, []byte("onetwosix"))
		mode := uint32(0o600)
		attr, err := w.a.SetAttr(w.ctx, file, client.AttrChange{Mode: &mode})
		w.ok(err)
		w.equal("the mode", attr.Mode&0o777, mode)
		attr, err = w.a.Link(w.ctx, file, client.Place{Dir: dir, Name: "link"})
		w.ok(err)
		w.equal("the links", attr.Links, uint32(2))
		w.ok(f.Close(w.ctx))
		w.mkdir(w.a, "d/sub")
		w.save(w.a, "d/sub/g", []byte("new"))
		w.save(w.a, "d/g", []byte("newer"))
		w.holds(w.b, "d/link", []byte("onetwosix"))
		w.holds(w.b, "d/sub/g", []byte("new"))
		w.holds(w.b, "d/g", []byte("newer"))
		w.tidy()
	})
}

func TestAQuotaReachesAnOpenFileThatARepeatedAnswerLacks(t *testing.T) {
	run(t, func(w *world) {
		w.mkdir(w.a, "show")
		f := w.open(w.a, "show/f", create)
		for _, name := range []string{"user.a", "user.b"} {
			w.ok(w.a.SetXattr(w.ctx, f.Node(), name, make([]byte, 63<<10), 0))
		}
		w.write(f, 0, noise(1, 10))
		w.limit("show", 100, 0)
		w.loseFirstAnswers()
		w.ok(second(f.Append(w.ctx, noise(2, 10))))
		w.ok(w.a.Sync(w.ctx))
		w.fails(second(f.Append(w.ctx, noise(3, 100))), syscall.EDQUOT)
		w.ok(second(f.Append(w.ctx, noise(4, 80))))
	})
}

// A shard's copy of a lease names only the first few directories of its file.
func TestASnapshotFlushesAFileThatIsInsideByItsLastLink(t *testing.T) {
	run(t, func(w *world) {
		w.save(w.a, "f", []byte("one"))
		var dir client.Node
		for i := range 8 {
			w.mkdir(w.a, fmt.Sprint(i))
			dir = w.stat(w.a, fmt.Sprint(i)).Node
			w.ok(second(w.a.Link(w.ctx, w.stat(w.a, "f").Node, client.Place{Dir: dir, Name: "f"})))
		}
		w.write(w.open(w.a, "f", os.O_RDWR), 0, []byte("two"))
		w.ok(second(w.b.CreateSnapshot(w.ctx, dir, "s", client.SnapshotOptions{Flush: time.Minute})))
		w.holds(w.b, "7/.snap/s/f", []byte("two"))
	})
}
