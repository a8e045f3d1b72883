package acl

import (
	"errors"
	"slices"
	"syscall"
	"testing"
)

// The rules for modes and inheritance are compared with a local disk in internal/e2e/mounts.

var owner, group, mask, others = Entry{Owner, 6, 0}, Entry{OwningGroup, 4, 0}, Entry{Mask, 6, 0}, Entry{Others, 4, 0}

func TestParseRefusesWhatLinuxRefuses(t *testing.T) {
	user := Entry{User, 6, 1001}
	good := Of(owner, user, group, mask, others)
	for name, list := range map[string]List{
		"cut short":       good[:len(good)-1],
		"another version": "\x01" + good[1:],
		"no mask":         Of(owner, user, group, others),
		"no owner":        Of(group, others),
		"out of order":    Of(owner, group, user, mask, others),
		"two masks":       Of(owner, group, mask, mask, others),
		"an unknown tag":  Of(owner, Entry{Tag: Owner | User}, group, mask, others),
		"a tag too high":  Of(owner, group, others, Entry{Tag: Others << 1}),
		"unknown rights":  Of(owner, group, Entry{Others, 8, 0}),
		"nobody":          Of(owner, Entry{User, 4, noID}, group, mask, others),
	} {
		if _, err := Parse([]byte(list)); !errors.Is(err, syscall.EINVAL) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	long := Of(slices.Concat([]Entry{owner}, slices.Repeat([]Entry{user}, MaxEntries-3), []Entry{group, mask, others})...)
	if _, err := Parse([]byte(long)); !errors.Is(err, syscall.E2BIG) {
		t.Errorf("too long: got %v", err)
	}
	if parsed, err := Parse([]byte(good)); parsed != good || err != nil {
		t.Errorf("got %x, %v", parsed, err)
	}
}

func TestAllowsOnlyWhatIsSure(t *testing.T) {
	list := Of(owner, Entry{User, 7, 1001}, Entry{User, 0, 1002}, group, Entry{Group, 2, 501}, mask, others)
	file := File{Mode: 0o664, UID: 1000, GID: 500, List: list.Stored()}
	for _, c := range []struct {
		why     string
		uid     uint32
		groups  []uint32
		want    uint32
		allowed bool
	}{
		{"the owner", 1000, nil, 6, true},
		{"a named user", 1001, nil, 6, true},
		{"beyond the mask", 1001, nil, 1, false},
		{"a named user's groups do not count", 1002, []uint32{500}, 4, false},
		{"the mask is not the group's right", 1003, []uint32{500}, 2, false},
		{"any one group is enough", 1003, []uint32{500, 501}, 2, true},
		{"two groups do not add up", 1003, []uint32{500, 501}, 6, false},
		{"a stranger may be in the group that cannot read", 1003, nil, 4, false},
	} {
		if file.Allows(c.uid, c.groups, c.want) != c.allowed {
			t.Errorf("%s: wanted %v", c.why, c.allowed)
		}
	}
}
