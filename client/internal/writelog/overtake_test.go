package writelog_test

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/client/internal/writelog"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// goesAtOnce inserts an operation on shard 9, and reports whether it has been sent.
func (h *host) goesAtOnce(begun time.Time) bool {
	h.Insert(writelog.NewOperation(chmod{&pb.Step{Op: &pb.Step_SetAttr{SetAttr: &pb.SetAttr{Ino: newFile(9).record.Ino}}}}, false), begun)
	return len(h.commits) > 0 && h.commits[len(h.commits)-1].Shard == 9
}

func TestP2AnOperationOvertakesOnlyWhatCameAfterItsCallBegan(t *testing.T) {
	type deed func(*host, *file)
	var (
		nothing   deed = func(*host, *file) {}
		write     deed = func(h *host, f *file) { h.write(f, writelog.Size(f), 10) }
		save      deed = func(h *host, f *file) { write(h, f); h.Release(f) }
		saveOther deed = func(h *host, _ *file) { save(h, newFile(1)) }
		orphan    deed = func(h *host, _ *file) { h.chmod(2).Orphan() }
		writeBack deed = func(h *host, f *file) { h.WriteBack(writelog.Piece{Inode: f, Handle: f}, 0, []byte("x"), nil) }
	)
	for name, c := range map[string]struct {
		before, after deed
		overtakes     bool
	}{
		"a later write":                       {nothing, write, true},
		"a later save":                        {nothing, save, true},
		"an earlier write":                    {write, nothing, false},
		"an earlier write that has gone on":   {write, write, false},
		"an earlier write in a later step":    {write, saveOther, false},
		"an earlier save, and then a later":   {save, saveOther, false},
		"an operation whose caller has left":  {orphan, save, false},
		"a later write-back of unknown bytes": {nothing, writeBack, false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(h *host) {
				f := newFile(1)
				c.before(h, f)
				begun := time.Now()
				h.pass(time.Microsecond)
				c.after(h, f)
				h.equal("it overtakes", h.goesAtOnce(begun), c.overtakes)
			})
		})
	}
}

func TestAnOperationThatOvertakesAFrameDoesNotCutIt(t *testing.T) {
	run(t, func(h *host) {
		begun, r := time.Now(), new(promptRun)
		h.pass(time.Microsecond)
		h.extend(newFile(1), r)
		h.equal("it overtakes; a marker was sent; jobs", []any{h.goesAtOnce(begun), r.ended, len(h.jobs)}, []any{true, false, 0})
	})
}
