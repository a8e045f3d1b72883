package mount

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
)

// Each new link repeats the long path of the file's old name, which no other diff has.
func TestAnExactDiffCountsTheMemoryOfItsDetails(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		deep := "show" + strings.Repeat("/"+strings.Repeat("x", 250), 15)
		m.ok(m.FS().MkdirAll(m.Context(), deep, 0o755))
		m.ok(m.FS().WriteFile(m.Context(), deep+"/plate", nil))
		before, user := m.snapshot("show", "before"), m.in("show")
		plate, err := m.FS().Resolve(m.Context(), deep+"/plate")
		m.ok(err)
		for i := range 100 {
			_, err := m.Link(m.Context(), plate, client.Place{Dir: user.here(), Name: fmt.Sprint(i)})
			m.ok(err)
		}
		var reserved atomic.Int64
		changes, err := user.Diff("", before, 0, client.DiffOptions{Exact: true, Reserve: func(bytes int) error {
			reserved.Add(int64(bytes))
			return nil
		}})
		m.ok(err)
		var held int64
		for _, change := range changes {
			held += int64(len(change.Detail.OtherName))
		}
		if held < 300_000 || reserved.Load() < held {
			m.Errorf("%d bytes were reserved for details of %d", reserved.Load(), held)
		}
	})
}

func TestAnExactDiffFailsRatherThanHideAChange(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		m.ok(m.FS().Mkdir(m.Context(), "show", 0o755))
		m.ok(m.FS().Mkdir(m.Context(), "show/closed", 0o700))
		before := m.snapshot("show", "before")
		m.ok(m.FS().WriteFile(m.Context(), "show/closed/secret", nil))
		if changes, err := m.in("show").Diff("", before, 0, client.DiffOptions{Exact: true, Reserve: func(int) error { return nil }}); !errors.Is(err, syscall.EACCES) {
			m.Errorf("got %v, %v", changes, err)
		}
	})
}

func TestOnlyItsOwnerSaysWhetherAFileIsAbandoned(t *testing.T) {
	withSharedMount(t, func(m sharedMount) {
		m.ok(m.FS().Mkdir(m.Context(), "shot", 0o777))
		user := m.in("shot")
		frame := client.Place{Dir: user.here(), Name: "frame"}
		_, err := m.Make(m.Context(), frame, client.Spec{Mode: syscall.S_IFREG | 0o666, UID: user.caller.Uid + 1})
		m.ok(err)
		if err := user.SetAbandoned("frame", 0, true); !errors.Is(err, syscall.EPERM) {
			m.Errorf("another user got %v", err)
		}
		user.caller.Uid++
		if err := user.SetAbandoned("frame", user.here().Ino, true); !errors.Is(err, client.ErrUnexpected) {
			m.Errorf("the mark for another inode got %v", err)
		}
		for _, want := range []bool{true, false} {
			m.ok(user.SetAbandoned("frame", 0, want))
			if attr, err := m.Lookup(m.Context(), frame); err != nil || attr.Writing != want {
				m.Errorf("unfinished is %v (%v), want %v", attr.Writing, err, want)
			}
		}
	})
}
