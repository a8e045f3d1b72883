package frames

import (
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
)

// maxHops is how many links one path may lead through, as on Linux.
const maxHops = 40

// link is a symbolic link that is in no sequence.
type link struct {
	*member
	target string
}

// accountForLinks lets a link pass only if the survey has accounted for what it leads to, under that name.
func (s *survey) accountForLinks(links map[string]link, others []*member) {
	if len(links) == 0 {
		return
	}
	checked, seen := map[string]bool{}, map[string]bool{}
	for _, m := range s.vouched {
		checked[m.path] = true
	}
	for _, m := range others {
		seen[m.path] = true
	}
	for _, name := range slices.Sorted(maps.Keys(links)) {
		l := links[name]
		switch end, within := resolve(l, links, new(int)); {
		case !within:
			s.report.noteUnchecked(name, "a symbolic link that leads out of the tree", true)
		case checked[end], seen[end] && !l.kind.isRendered(), s.standsForALink(end):
			s.leaveOut(name, asLink)
		default:
			// What it leads to may yet be made.
			s.report.noteUnchecked(name, "a symbolic link that leads to nothing, or to something that is left out", false)
		}
	}
}

// standsForALink reports whether a directory was surveyed and has frames, or else has files of which none was passed over.
func (s *survey) standsForALink(dir string) bool {
	d := s.dirs[dir]
	if s.framed[dir] || d == nil || d.now == nil {
		return s.framed[dir]
	}
	return len(d.now.entries) > 0 && len(d.now.skipped) == 0 &&
		!slices.ContainsFunc(d.now.subdirs, func(sub Entry) bool { return !s.standsForALink(path.Join(dir, sub.Name)) })
}

// resolve follows a link through the others. A loop ends at "".
func resolve(l link, links map[string]link, hops *int) (end string, within bool) {
	if *hops++; *hops > maxHops {
		return "", true
	} else if path.IsAbs(l.target) {
		return "", false
	}
	end, named := path.Dir(l.path), false
	for step := range strings.SplitSeq(l.target, "/") {
		// A .. after a name may follow something that the survey has not seen, and .snap leads to other times.
		if step == ".." && named || step == ".snap" {
			return "", false
		}
		named = named || step != "" && step != "." && step != ".."
		if end = path.Join(end, step); !fs.ValidPath(end) {
			return "", false
		}
		if next, found := links[end]; found {
			if end, within = resolve(next, links, hops); !within || end == "" {
				return "", within
			}
		}
	}
	return end, true
}
