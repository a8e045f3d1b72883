package simdisk

import (
	"io"
	"math/rand/v2"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func afterPowerCut(d *Disk, name string) string {
	d = d.Copy()
	d.LosePower(rand.New(rand.NewPCG(1, 1)), 1)
	f, err := d.Open(name)
	if err != nil {
		return "missing"
	}
	return string(must(io.ReadAll(f)))
}

func TestOnlySyncedChangesAreSafe(t *testing.T) {
	d := New(1 << 20)
	f, dir := must(d.Create("a", "")), must(d.OpenDir("/"))
	expect := func(err error, name, want string) {
		t.Helper()
		if got := afterPowerCut(d.Copy(), name); err != nil || got != want {
			t.Fatalf("%s is %q, %v; want %q", name, got, err, want)
		}
	}
	must(f.Write([]byte("old")))
	expect(f.Sync(), "a", "missing")
	expect(dir.Sync(), "a", "old")
	must(f.WriteAt([]byte("ther"), 1))
	expect(d.Rename("a", "b"), "a", "old")
	d.Syncing = func() { must(f.WriteAt([]byte(" and late"), 5)) }
	expect(f.Sync(), "a", "other")
	expect(dir.Sync(), "b", "other")
}
