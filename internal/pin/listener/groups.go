package listener

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A group that a namespace does not map shows as the overflow group, and a chown to that fails. Programs that copy a file then
// go on, and give its group's rights to another. Outside a task that happens only if the user is not in the file's group. So where no
// mount has mapped all of her groups, such a program is killed. It has not set the mode yet, since a chown would clear some of that.
// A program makes no chown if both files' groups show as that one. So it is also killed if it gives a hidden group other rights than everybody has.

const groupNotKept = "a program was killed, since this task cannot keep a file's group: copy no ownership or permissions"

// OverflowGroup returns the number under which a namespace shows the groups that it does not map.
func OverflowGroup() uint32 {
	text, _ := os.ReadFile("/proc/sys/kernel/overflowgid")
	if group, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 32); err == nil {
		return uint32(group)
	}
	return 65534
}

// judgeChown hears only of those to the overflow group.
func (l *listener) judgeChown(c *call) answer {
	if _, lacksSome := c.lacksGroups(); lacksSome && c.isWaiting() {
		l.kill(c, groupNotKept)
	}
	return proceed
}

// judgeChmod hears only of modes that single out the group.
func (l *listener) judgeChmod(c *call, k kind) answer {
	mapped, lacksSome := c.lacksGroups()
	if !lacksSome {
		return proceed
	}
	t := target{dir: int32(c.args[0]), path: c.args[1]}
	switch k {
	case chmod:
		t = target{dir: unix.AT_FDCWD, path: c.args[0]}
	case fchmod:
		t.path, t.atFlags = 0, unix.AT_EMPTY_PATH
	case fchmodat2:
		t.atFlags = uint32(c.args[3])
	default:
	}
	file, err := c.find(t)
	if err == nil {
		defer unix.Close(file)
	}
	if (errors.Is(err, errHidden) || err == nil && hasHiddenGroup(file, mapped)) && c.isWaiting() {
		l.kill(c, groupNotKept)
	}
	return proceed
}

// favoursHiddenGroup is judgeChmod for the mode that an ACL implies.
func (c *call) favoursHiddenGroup(file int, mode uint32) bool {
	mapped, lacksSome := c.lacksGroups()
	return lacksSome && (mode^mode>>3)&0o7 != 0 && hasHiddenGroup(file, mapped)
}

func hasHiddenGroup(file int, mapped []string) bool {
	var stat unix.Stat_t
	return unix.Fstat(file, &stat) == nil && !slices.Contains(mapped, fmt.Sprint(stat.Gid))
}

// lacksGroups reports whether the caller is in a task that does not map all of its groups.
func (c *call) lacksGroups() (mapped []string, lacksSome bool) {
	mapped, isTasks := c.mappedGroups()
	return mapped, isTasks && slices.ContainsFunc(c.heldGroups(), func(group string) bool { return !slices.Contains(mapped, group) })
}

func (c *call) heldGroups() []string {
	status, _ := os.ReadFile(c.proc("status")) // Without it the caller has gone.
	_, held, _ := strings.Cut(string(status), "\nGroups:")
	held, _, _ = strings.Cut(held, "\n")
	return strings.Fields(held)
}

// listGroups adds the hidden groups' numbers to the overflow group. A program such as rsync passes silently over a group
// that it takes its user not to be in. It now asks for that, and gets the kernel's error before it has set the mode.
func (c *call) listGroups() answer {
	if _, lacksSome := c.lacksGroups(); !lacksSome {
		return proceed
	}
	groups := []uint32{OverflowGroup()}
	for _, word := range c.heldGroups() {
		group, _ := strconv.ParseUint(word, 10, 32) // The kernel wrote it.
		groups = append(groups, uint32(group))
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	count := answer{value: int64(len(groups))}
	if room := int32(c.args[0]); room == 0 {
		return count
	} else if int(room) < len(groups) || !c.isWaiting() {
		return failure(unix.EINVAL)
	}
	list, _ := binary.Append(nil, binary.NativeEndian, groups) // Their size is fixed.
	if err := c.write(c.args[1], list); errors.Is(err, errHidden) {
		return proceed
	} else if err != nil {
		return failure(err)
	}
	return count
}

// mappedGroups also reports whether the caller's namespace is like that of a user's task. One that a container has
// made inside it gives the ids other numbers, and its calls are left to the kernel, as without 'realmfs pin'.
func (c *call) mappedGroups() (groups []string, isTasks bool) {
	keptIDs := func(file string) (ids []string, all bool) {
		text, _ := os.ReadFile(c.proc(file)) // Without it the caller has gone.
		for line := range strings.Lines(string(text)) {
			words := strings.Fields(line)
			if ids = append(ids, words[0]); !slices.Equal(words[1:], []string{words[0], "1"}) {
				return nil, false
			}
		}
		return ids, true
	}
	users, _ := keptIDs("uid_map")
	groups, all := keptIDs("gid_map")
	return groups, all && slices.Equal(users, []string{strconv.Itoa(os.Geteuid())})
}
