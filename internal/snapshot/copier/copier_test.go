package copier

import (
	"context"
	"errors"
	"os"
	"path"
	"sync"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// trees is a local directory that has the source "from" and the destination "to".
type trees struct {
	*testing.T
	dir string
}

func newTrees(t *testing.T, script string) trees {
	t.Parallel()
	pair := trees{t, t.TempDir()}
	pair.shell("mkdir from to; " + script)
	return pair
}

func (p trees) shell(script string) {
	p.Helper()
	labtest.Shell(p, p.dir, script)
}

func (p trees) run(options Options, do func(*Copier, context.Context) error) Counts {
	p.Helper()
	options.Workers, options.ReadBack = 4, Always
	options.Report = func(problem Problem) { p.Log(problem) }
	c, err := Open(p.dir+"/from", p.dir+"/to", options)
	if err != nil {
		p.Fatal(err)
	}
	defer c.Close()
	if err := do(c, p.Context()); err != nil {
		p.Fatal(err)
	}
	return c.Counts()
}

func (p trees) apply(changes Changes) Counts {
	p.Helper()
	return p.run(Options{}, func(c *Copier, ctx context.Context) error { return c.Apply(ctx, changes) })
}

func (p trees) wantEqual() {
	p.Helper()
	labtest.WantEqualTrees(p, p.dir+"/from", p.dir+"/to")
}

func all(string) bool { return true }

func TestACopyKeepsLinksHolesAndAttributesAndIsNotMadeTwice(t *testing.T) {
	labtest.NeedTool(t, "setfacl")
	labtest.NeedTool(t, "setfattr")
	p := newTrees(t, `setfacl -d -m u:99:rwx to; cd from; mkdir -p a/b; echo x >a/b/f; chmod 4555 a/b/f; ln a/b/f link; ln -s nowhere a/s; mkfifo a/p
		echo y >a/acl; setfattr -n user.take -v 2 a/acl; setfacl -m u:12:-,g:77:rw a/acl; setfacl -d -m g:77:rx a
		truncate -s 50M sparse; echo middle >>sparse; truncate -s 100M sparse; touch -d 1969-07-20 $'\xff\n'`)
	p.run(Options{}, (*Copier).Copy)
	p.wantEqual()
	p.shell(`[[ $(stat -c %b to/sparse) -lt 1000 ]]`)
	if counts := p.run(Options{}, (*Copier).Copy); counts != (Counts{Checked: 9}) {
		t.Errorf("a second run did %+v", counts)
	}
}

func TestOnlyLeftoversOfACopyAreRemovedUnasked(t *testing.T) {
	p := newTrees(t, `touch from/name; mkdir to/name to/extra; touch to/name/precious to/extra/precious to/`+temporaryName()+`
		for name in notes ABCDEFGHIJKLMNOPQRSTUVWXYZ unfinished; do echo precious >to/`+temporaryPrefix+`$name; done`)
	if counts := p.run(Options{}, (*Copier).Copy); counts != (Counts{Checked: 1, Removed: 1, Extra: 4, Failed: 1}) {
		t.Errorf("the run did %+v", counts)
	}
	p.shell(`[[ -e to/name/precious && -e to/extra/precious ]]`)
	p.run(Options{MayRemove: all}, (*Copier).Copy)
	p.wantEqual()
}

func TestACopyWritesThroughNoLink(t *testing.T) {
	p := newTrees(t, `mkdir outside from/dir; echo kept >outside/f; echo new | tee from/dir/f from/soft from/hard
		ln -s ../outside to/dir; ln -s ../outside/f to/soft; ln outside/f to/hard`)
	p.run(Options{}, (*Copier).Copy)
	p.wantEqual()
	p.shell(`[[ $(cat outside/f) == kept ]]`)
}

func TestSuspectsAreComparedByTheirContents(t *testing.T) {
	p := newTrees(t, `echo new >from/f; echo old >to/f; touch -r from/f to/f`)
	p.run(Options{Suspect: all}, (*Copier).Copy)
	p.wantEqual()
}

func TestRenamesInACycleCopyNothing(t *testing.T) {
	p := newTrees(t, `echo 1 >from/a; echo 22 >from/b; cp -p from/a to/b; cp -p from/b to/a`)
	if counts := p.apply(Changes{Renamed: map[string]string{"a": "b", "b": "a"}, Visit: []string{"a", "b"}}); counts.Bytes > 0 {
		t.Errorf("the run did %+v", counts)
	}
	p.wantEqual()
}

func TestAPatchCopiesItsPartsUnlessItNeedsANewHole(t *testing.T) {
	const mib = 1 << 20
	p := newTrees(t, `head -c 3M /dev/urandom | tee from/dense to/dense >to/sparse; truncate -s 3M from/sparse
		echo patch | dd of=from/dense bs=1M seek=1 conv=notrunc`)
	patches := map[string][]Extent{"dense": {{mib, 2 * mib}}, "sparse": {{0, 3 * mib}}}
	if counts := p.apply(Changes{Patches: patches, Visit: []string{"dense", "sparse"}}); counts.Bytes != mib {
		t.Errorf("the run did %+v", counts)
	}
	p.wantEqual()
	p.shell(`[[ $(stat -c %b to/sparse) -lt 100 ]]`)
}

func TestNewRightsOfAKnownFileCopyNothing(t *testing.T) {
	p := newTrees(t, `echo frame >from/f; cp -p from/f to/f; chmod g+s from/f`)
	if counts := p.apply(Changes{Visit: []string{".", "f"}, Patches: map[string][]Extent{"f": nil}}); counts.Bytes != 0 {
		t.Errorf("the run did %+v", counts)
	}
	p.wantEqual()
}

func TestReadingBackFindsOtherBytes(t *testing.T) {
	p := newTrees(t, `printf take1 >same; printf take2 >other; printf take >short`)
	sent := transfer{data: []Extent{{0, 5}}}
	sent.hash.SetSeed(hashSeed)
	_, _ = sent.hash.WriteString("take1")
	for name, want := range map[string]error{"same": nil, "other": errReadBack, "short": errReadBack} {
		file, err := os.Open(p.dir + "/" + name)
		if err == nil {
			err = errors.Join(sent.verify(t.Context(), file), file.Close())
		}
		if !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", name, err, want)
		}
	}
}

func TestAFileThatAUserHasPlantedGetsNoRights(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	p := newTrees(t, `for f in user group; do echo good >from/$f; echo evil >to/$f; chown 1000:1000 to/$f; touch -r from/$f to/$f; done
		chmod 4755 from/user; chmod 2755 from/group`)
	p.run(Options{}, (*Copier).Copy)
	p.shell(`[[ $(cat to/user to/group) == $'good\ngood' && -u to/user && -g to/group ]]`)
}

func TestTheFirstDirectoryIsFinishedBeforeItsNeighboursAreBegun(t *testing.T) {
	p := newTrees(t, `mkdir -p from/{a,m/inner/deeper,z}`)
	var mu sync.Mutex
	var order []string
	p.run(Options{First: "m", ReadRecords: func(source, _ string, _ bool) (Records, error) {
		mu.Lock()
		defer mu.Unlock()
		dir, err := os.Readlink(source)
		order = append(order, path.Base(dir))
		return nil, err
	}}, (*Copier).Copy)
	if len(order) != 6 || order[3] != "deeper" {
		t.Errorf("the order was %q", order)
	}
}
