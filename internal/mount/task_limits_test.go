package mount

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestOneUsersTasksTakeOnlyAShareOfTheMount(t *testing.T) {
	all, handle := newTasks(), uint64(0)
	begin := func(uid uint32, entries int) error {
		handle++
		begun := &task{uid: uid}
		return errors.Join(all.add(handle, begun), all.chargeLocked(begun, entries))
	}
	for uid, entries := range map[uint32]int{1000: 0, 1001: maxViewEntries} {
		var err error
		for count := 0; err == nil && count < 5000; count++ {
			err = begin(uid, entries)
		}
		if !errors.Is(err, syscall.ENOMEM) {
			t.Errorf("thousands of tasks with %d entries: %v", entries, err)
		}
	}
	if err := begin(1002, maxViewEntries); err != nil {
		t.Errorf("another user's task: %v", err)
	}
}

func TestADeepViewIsChargedForTheBytesOfItsPaths(t *testing.T) {
	v, names := newView(nil, "/studio"), slices.Repeat([]string{strings.Repeat("n", 200)}, 60)
	left := v.entriesFor(names, nil) * entryBytes
	for _, name := range names {
		v = v.child(name)
		left -= len(v.path)
	}
	if left < 0 {
		t.Errorf("%d bytes are not charged", -left)
	}
}
