package bench

import (
	"bytes"
	"compress/flate"
	"os"
	"path"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// A reference is a plain directory whose snapshots are copies, made while
// nothing else runs. Its flaws are the mistakes that the checker must notice.
type reference struct {
	Mount
	copies Mount
	still  sync.RWMutex
	flaw   string
	writes atomic.Int64
}

func newReference(t *testing.T, flaw string) Target {
	fs := &reference{Mount: Mount(t.TempDir()), copies: Mount(t.TempDir()), flaw: flaw}
	return Target{Label: "reference", Clients: []FS{fs, fs}}
}

func (r *reference) resolve(name string) (Mount, string) {
	dir, rest, found := strings.Cut(name, "/.snap/")
	switch _, within, _ := strings.Cut(rest, "/"); {
	case !found:
		return r.Mount, name
	case r.flaw == "snapshots follow the live tree":
		return r.Mount, path.Join(dir, within)
	}
	return r.copies, rest
}

func (r *reference) moving() func() {
	r.still.RLock()
	return r.still.RUnlock
}

func (r *reference) Open(name string, flag int) (File, error) {
	defer r.moving()()
	mount, name := r.resolve(name)
	f, err := mount.Open(name, flag)
	if flag == os.O_RDONLY {
		return f, err
	}
	return referenceFile{f, r}, err
}

func (r *reference) List(dir string) ([]Entry, error) {
	mount, name := r.resolve(dir)
	entries, err := mount.List(name)
	if r.flaw == "a listing is short" && name != dir {
		entries = entries[1:]
	}
	return entries, err
}

func (r *reference) Mkdir(name string) error {
	dir, rest, found := strings.Cut(name, "/.snap/")
	if !found {
		return r.Mount.Mkdir(name)
	}
	r.still.Lock()
	defer r.still.Unlock()
	return os.CopyFS(r.copies.at(rest), os.DirFS(r.at(dir)))
}

func (r *reference) Rmdir(name string) error {
	defer r.moving()()
	if _, rest, found := strings.Cut(name, "/.snap/"); found {
		return os.RemoveAll(r.copies.at(rest))
	}
	return r.Mount.Rmdir(name)
}

func (r *reference) Unlink(name string) error {
	defer r.moving()()
	return r.Mount.Unlink(name)
}

func (r *reference) Rename(from, to string) error {
	defer r.moving()()
	if r.flaw == "a rename is lost" && strings.HasSuffix(from, tempSuffix) {
		return r.Mount.Unlink(from)
	}
	return r.Mount.Rename(from, to)
}

type referenceFile struct {
	File
	*reference
}

func (f referenceFile) Sync() error { return nil }

func (f referenceFile) WriteAt(p []byte, offset int64) (int, error) {
	switch n := f.writes.Add(1); {
	case f.flaw == "a write is lost" && n%20 == 0:
		return len(p), nil
	case f.flaw == "a stall" && n == 20:
		time.Sleep(300 * time.Millisecond)
	}
	defer f.moving()()
	return f.File.WriteAt(p, offset)
}

func tiny(t *testing.T, scenario string) Config {
	c, err := Defaults(scenario)
	if err != nil {
		t.Fatal(err)
	}
	c.Duration, c.Warmup, c.Size, c.MaxSize, c.Chunk = 200*time.Millisecond, 0, 3*blockSize+5, 0, blockSize
	c.Rate, c.Workers, c.Shots, c.Count, c.Limit = 300, 4, min(c.Shots, 2), min(c.Count, 5), 4*mib
	c.Frames, c.Held, c.Assets, c.Retain = min(c.Frames, 4), min(c.Held, 4), min(c.Assets, 4), 2
	c.Job.Libraries, c.Job.SearchPath, c.Job.Textures, c.Job.Plates = 5, 3, 12, 4
	switch scenario {
	case "rsync":
		labtest.NeedTool(t, "rsync")
	case "saves":
		c.Count = 1
	}
	c.Rounds = min(c.Rounds, 2)
	c.Snapshots, c.Publishes = min(c.Snapshots*20, 60), c.Publishes*20
	return c
}

func TestARightFileSystemPassesEveryScenario(t *testing.T) {
	needsCluster := regexp.MustCompile("store-|leader-|paused-|floor|hostile|crowd")
	for _, s := range scenarios() {
		if needsCluster.MatchString(s.name) {
			continue
		}
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			target := newReference(t, "")
			result, err := Run(t.Context(), target, tiny(t, s.name))
			if err != nil || result.Checked == 0 || result.Wrong+result.Failed > 0 {
				t.Fatalf("error %v, result %+v", err, result)
			}
			var table strings.Builder
			if err := result.WriteTable(&table); err != nil || !regexp.MustCompile(`\np99 `+s.headline+`: [0-9.]+ ms\n$`).MatchString(table.String()) {
				t.Errorf("error %v, or a wrong last line:\n%s", err, &table)
			}
			if left, err := target.Clients[0].List("."); err != nil || len(left) > 0 {
				t.Errorf("left behind: %v, %v", left, err)
			}
		})
	}
}

func TestFlawsAreNoticed(t *testing.T) {
	for _, flaw := range []string{"a write is lost", "a rename is lost", "snapshots follow the live tree", "a listing is short"} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			c := tiny(t, "main")
			c.Duration, c.Publishes = 500*time.Millisecond, 0
			if result, err := Run(t.Context(), newReference(t, flaw), c); err != nil || result.Wrong == 0 {
				t.Fatalf("error %v, result %+v", err, result)
			}
		})
	}
}

// One write stalls for most of the phase. A closed loop would report one slow save.
func TestAStallCountsAgainstAllThatWasDue(t *testing.T) {
	c := tiny(t, "small-files")
	c.Saturate, c.Workers, c.Duration = false, 1, 300*time.Millisecond
	result, err := Run(t.Context(), newReference(t, "a stall"), c)
	if err != nil {
		t.Fatal(err)
	}
	if saves := result.Phases[0].Ops[opSave]; saves.P50 < 100 || saves.Count < 60 {
		t.Errorf("the stall is hidden: %+v", saves)
	}
}

func TestRoundsArePooledByName(t *testing.T) {
	r := &run{ctx: t.Context(), result: &Result{}}
	err := r.inTurns(Config{Rounds: 3}, func(c Config) error {
		for i, name := range []string{"fast", "slow"} {
			took := time.Duration(10*i+int(c.Seed)) * time.Millisecond
			one := timings{samples: map[string][]sample{opSave: {{took: took}}}, due: time.Second, elapsed: time.Second}
			r.result.Phases = append(r.result.Phases, one.phase(name, 0))
		}
		return nil
	})
	if err != nil || len(r.result.Phases) != 2 {
		t.Fatalf("error %v, and %d phases", err, len(r.result.Phases))
	}
	if slow := r.result.Phases[1].Ops[opSave]; slow.Count != 3 || slow.P50 != 11 || slow.Max != 12 || slow.PerSecond != 1 {
		t.Errorf("the slow phases add up to %+v", slow)
	}
}

func TestOnlyAnOverlappingSaveMayFallEitherWay(t *testing.T) {
	f, data := (&folder{}).add(), map[uint64][]byte{}
	for key := range uint64(3) { // Saves over the ticks 10-15, 20-25 and 30-35.
		f.begin(version{size: 2 * blockSize, key: key}, tick(10*key+10))
		f.confirm(tick(10*key + 15))
		data[key] = make([]byte, 2*blockSize)
		generate(data[key], key, 0)
	}
	for _, test := range []struct {
		window
		data  []byte
		right bool
	}{
		{window{16, 19}, data[0], true}, {window{16, 19}, data[1], false}, {window{16, 19}, data[0][:blockSize], false},
		{window{26, 29}, data[0], false}, {window{26, 29}, nil, false}, {window{1, 9}, data[0], false}, {window{1, 9}, nil, true},
		{window{19, 21}, data[0], true}, {window{19, 21}, data[1][:blockSize], true}, {window{19, 21}, data[2], false},
	} {
		if err := judge(f.possible(test.window), test.data, test.data != nil); (err == nil) != test.right {
			t.Errorf("%d bytes in %v: got %v, want right = %t", len(test.data), test.window, err, test.right)
		}
	}
}

func TestDataDoesNotCompress(t *testing.T) {
	data := make([]byte, mib)
	generate(data, 1, 0)
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	if _, err := packer.Write(data); err != nil || packer.Close() != nil || packed.Len() < len(data) {
		t.Errorf("%d bytes became %d (%v)", len(data), packed.Len(), err)
	}
}
