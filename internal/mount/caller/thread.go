package caller

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Thread is a thread's directory in procfs.
type Thread string

// Seen returns the thread that has an id.
func Seen(thread uint32) Thread { return Thread(pathOf(thread, "")) }

func (t Thread) read(name string) string {
	text, _ := os.ReadFile(string(t) + "/" + name)
	return string(text)
}

// IsIn reports whether a group is among the thread's supplementary ones.
func (t Thread) IsIn(group uint32) bool {
	return slices.Contains(numbers(t.read("status"), "Groups:"), group)
}

// sleepsElsewhere reports whether the thread sleeps, and not in FUSE. It goes by the name of the kernel's function.
func (t Thread) sleepsElsewhere() bool {
	function := t.read("wchan")
	return function != "0" && !strings.HasPrefix(function, "request_wait_answer") && !strings.Contains(function, "fuse_")
}

// awaitsPage reports whether the thread is known to sleep until a page is read or unlocked. It too goes by the function's name.
func (t Thread) awaitsPage() bool {
	function := t.read("wchan")
	return slices.ContainsFunc([]string{"handle_userfault", "folio_wait_bit", "folio_lock", "wait_on_page_bit", "lock_page", "filemap_get_folio", "pagecache_get_page"},
		func(name string) bool { return strings.Contains(function, name) })
}

// threadsOf lists again while threads are ending, since a listing can then skip others.
func threadsOf(process string) []string {
	const maxListings = 16
	dirs, _ := filepath.Glob(process + "/task/*") // The process may have gone.
	for range maxListings {
		earlier := dirs
		if dirs, _ = filepath.Glob(process + "/task/*"); slices.Equal(dirs, earlier) {
			break
		}
	}
	return dirs
}

// numbers returns those in the line that begins with a label.
func numbers(text, label string) (all []uint32) {
	_, rest, _ := strings.Cut(text, "\n"+label)
	line, _, _ := strings.Cut(rest, "\n")
	for word := range strings.FieldsSeq(line) {
		number, _ := strconv.ParseUint(word, 10, 32) // The kernel has written it.
		all = append(all, uint32(number))
	}
	return all
}
