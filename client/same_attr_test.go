package client_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/client"
)

// justChanged leaves a file open whose mode a has set a moment ago.
func (w *world) justChanged(path string, mode uint32) client.Node {
	node := w.open(w.a, path, os.O_CREATE|os.O_WRONLY).Node()
	w.stat(w.b, path) // So b has its connections.
	w.setAttr(w.a, node, client.AttrChange{Mode: &mode, Atime: new(int64(1))})
	return node
}

func (w *world) setAttr(c *client.Client, node client.Node, change client.AttrChange) client.Attr {
	attr, err := c.SetAttr(w.ctx, node, change)
	w.ok(err)
	return attr
}

func TestOnlyAChangeThatAltersNothingNeedsNoCommit(t *testing.T) {
	same := client.AttrChange{Mode: new(uint32(0o600)), UID: new(uint32(0)), GID: new(uint32(0))}
	run(t, func(w *world) {
		for name, c := range map[string]struct {
			change  client.AttrChange
			after   time.Duration
			commits int
		}{
			"the same":           {same, 0, 0},
			"after a clock tick": {same, 10 * time.Millisecond, 1},
			"another mode":       {client.AttrChange{Mode: new(uint32(0o644))}, 0, 1},
			"another owner":      {client.AttrChange{UID: new(uint32(1))}, 0, 1},
			"another group":      {client.AttrChange{GID: new(uint32(1))}, 0, 1},
			"a time":             {client.AttrChange{Mode: same.Mode, Atime: new(int64(2))}, 0, 1},
		} {
			node := w.justChanged(name, 0o600)
			time.Sleep(c.after)
			before := w.a.Counters().Commits
			w.setAttr(w.a, node, c.change)
			w.equal(name, w.a.Counters().Commits-before, c.commits)
		}
	})
}

func TestAChmodUndoesThatOfAnotherClientHoweverRecent(t *testing.T) {
	run(t, func(w *world) {
		node := w.justChanged("f", 0o600)
		w.setAttr(w.b, node, client.AttrChange{Mode: new(uint32(0o666))})
		w.setAttr(w.a, node, client.AttrChange{Mode: new(uint32(0o600))})
		w.equal("the mode", w.stat(w.b, "f").Mode, syscall.S_IFREG|0o600)
	})
}

func TestAChownToTheSameOwnerHasAllItsOtherEffects(t *testing.T) {
	run(t, func(w *world) {
		same := client.AttrChange{UID: new(uint32(0))}
		attr, err := w.a.SetAttr(client.DropPrivileges(w.ctx, nil), w.justChanged("setuid", 0o4700), same)
		w.ok(err)
		w.equal("the mode", attr.Mode, syscall.S_IFREG|0o700)

		_, err = w.a.SetAttr(client.AsOwner(w.ctx, 1), w.justChanged("root's", 0o600), same)
		w.fails(err, syscall.EPERM)

		earlier, node := w.open(w.a, "earlier", os.O_CREATE|os.O_WRONLY), w.justChanged("f", 0o600)
		w.write(earlier, 0, []byte("confirmed"))
		w.setAttr(w.a, node, same)
		w.holds(w.b, "earlier", []byte("confirmed"))
	})
}
