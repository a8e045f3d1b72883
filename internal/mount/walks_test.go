package mount

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/mount/device"
	"github.com/realmfs/realmfs/internal/wire"
)

// containedMount sees all its callers as thread 0. The test plays the kernel.
type containedMount struct {
	sharedMount
	fs    *fileSystem
	other *client.Client
	net   *simnet.Net
}

func withContainedMount(t *testing.T, test func(containedMount)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := sim.Start(t, sim.Options{Shards: 1})
		c := cluster.Connect("mount")
		test(containedMount{sharedMount{t, c}, &fileSystem{ctx: t.Context(), client: c, kernel: &device.Device{}}, cluster.Connect("other"), cluster.Net})
	})
}

func (m containedMount) request(n *node) *request {
	ctx := &requestContext{fs: m.fs, inner: m.Context()}
	return &request{fileSystem: m.fs, ctx: ctx, life: ctx, node: n}
}

func (m containedMount) getAttr(n *node) client.Attr {
	r := m.request(n)
	defer r.end()
	attr, _, err := m.StatDir(r.attrContext(), n.ID, client.Latest)
	m.ok(err)
	return attr
}

func (m containedMount) lookup(n *node, name string) client.Attr {
	m.Helper()
	r := m.request(n)
	defer r.end()
	attr, err := m.Lookup(r.checkedContext(), client.Place{Dir: n.ID, Name: name})
	m.ok(err)
	return attr
}

func (m containedMount) wantReads(what string, want uint64, do func()) {
	m.Helper()
	before := m.Counters().MetaReads
	do()
	if got := m.Counters().MetaReads - before; got != want {
		m.Errorf("%s took %d reads of shards, want %d", what, got, want)
	}
}

func TestAHiddenCallerDoesNotWaitForTheWalksOfOthers(t *testing.T) {
	withContainedMount(t, func(m containedMount) {
		m.ok(m.other.FS().Mkdir(m.Context(), "shot", 0o755))
		root, shot := m.in(".").node, m.in("shot").node
		for _, busy := range []*node{root, shot} {
			m.getAttr(root)
			waiting := m.request(busy)
			waiting.attrContext()
			m.wantReads("a lookup", 0, func() { m.lookup(root, ".snap") })
			waiting.end()
		}
	})
}

// It has no session, and so no leases, until its writer has been told.
func TestAHiddenCallerOfAFencedMountReadsADirectoryOnceForAStep(t *testing.T) {
	withContainedMount(t, func(m containedMount) {
		root := m.in(".").node
		file, err := m.FS().Open(m.Context(), "frame", os.O_WRONLY|os.O_CREATE, 0o644)
		m.ok(err)
		m.net.Pause("mount")
		_, err = file.WriteAt(m.Context(), []byte("lost"), 0)
		m.ok(err)
		time.Sleep(2 * wire.FenceAfter)
		m.net.Resume("mount")
		time.Sleep(5 * time.Second)
		for _, mode := range []uint32{0o700, 0o750} {
			_, err = m.other.SetAttr(m.Context(), root.ID, client.AttrChange{Mode: &mode})
			m.ok(err)
			m.wantReads("the step", 1, func() {
				if m.getAttr(root); m.lookup(root, ".snap").Mode&0o777 != mode {
					m.Error("it has given the old mode")
				}
			})
		}
	})
}

func TestALateAnswerToOneHiddenCallerGivesAnotherNoOldName(t *testing.T) {
	withContainedMount(t, func(m containedMount) {
		m.ok(m.other.FS().Mkdir(m.Context(), "shot", 0o755))
		root := m.in(".").node
		early, late := m.request(root), m.request(root)
		ctx := early.attrContext()
		_, err := m.Lookup(ctx, client.Place{Dir: root.ID, Name: "shot"})
		m.ok(err)
		late.attrContext()
		late.end() // It has not heard from the shard, so the lookup must.
		early.end()
		m.wantReads("the later caller's lookup", 1, func() { m.lookup(root, "shot") })
		m.wantReads("a lookup that follows a remount", 1, func() { m.lookup(newTable().Permanent(client.Attr{Node: root.ID}), "shot") })
	})
}

func TestAStepThroughADirectoryWithOldTimesTakesOneRead(t *testing.T) {
	withContainedMount(t, func(m containedMount) {
		m.ok(m.other.FS().Mkdir(m.Context(), "shot", 0o755))
		root, shot := m.in(".").node, m.in("shot").node
		old := m.getAttr(shot)
		m.ok(m.other.FS().Mkdir(m.Context(), "shot/take", 0o755))
		m.getAttr(root)
		m.wantReads("its lookup", 0, func() { m.lookup(root, "shot") })
		m.wantReads("its attributes", 1, func() {
			if m.getAttr(shot).Mtime == old.Mtime {
				m.Error("they have the old mtime")
			}
		})
	})
}
