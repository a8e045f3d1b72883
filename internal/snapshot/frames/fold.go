package frames

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
)

// lastNumber splits a name that has lost its extension, which may have digits too.
var lastNumber = regexp.MustCompile(`(?s)^(.*\D)?(\d{1,18})(\D*)$`)

// frame is a path around its frame number. Without one, it is all in before.
type frame struct {
	before, digits, after string
	number                uint64
}

func split(p string) frame {
	dir, name := path.Split(p)
	extension := path.Ext(name)
	if len(extension) > 1 && extension[1] >= '0' && extension[1] <= '9' {
		extension = ""
	}
	parts := lastNumber.FindStringSubmatch(name[:len(name)-len(extension)])
	if parts == nil {
		return frame{before: p}
	}
	number, _ := strconv.ParseUint(parts[2], 10, 64)
	return frame{dir + parts[1], parts[2], parts[3] + extension, number}
}

// Run is one path, or several that differ only in a frame number that counts up.
type Run struct {
	Text  string // Such as beauty.1001-1096.exr.
	Count int
}

// Fold returns the runs in a set of paths, in order.
func Fold(paths []string) (runs []Run) {
	all := make([]frame, len(paths))
	for i, p := range paths {
		all[i] = split(p)
	}
	slices.SortFunc(all, func(a, b frame) int {
		return cmp.Or(cmp.Compare(a.before, b.before), cmp.Compare(a.after, b.after),
			cmp.Compare(len(a.digits), len(b.digits)), cmp.Compare(a.number, b.number))
	})
	for len(all) > 0 {
		first, n := all[0], 1
		for first.digits != "" && n < len(all) && all[n].before == first.before && all[n].after == first.after &&
			all[n].digits == fmt.Sprintf("%0*d", len(first.digits), all[n-1].number+1) {
			n++
		}
		if n > 1 {
			first.digits += "-" + all[n-1].digits
		}
		runs, all = append(runs, Run{first.before + first.digits + first.after, n}), all[n:]
	}
	return runs
}
