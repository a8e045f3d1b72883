package take

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/pin"
)

// hasSameInputs reports whether a request names the inputs that a take has.
func (s *Shot) hasSameInputs(begun *Take, r Request) bool {
	isSame := func(a, b Input) bool { return a.Path == b.Path && a.Sequence == b.Sequence }
	if len(r.Inputs) == 0 {
		return slices.EqualFunc(begun.Inputs, cmp.Or(begun.fixed, &Take{}).Inputs, isSame)
	}
	named := map[int]bool{}
	for _, tree := range r.Inputs {
		paths := s.pathsOf(tree.Path, begun)
		i := slices.IndexFunc(begun.Inputs, func(input Input) bool {
			return input.Snapshot == tree.Snapshot && slices.Contains(paths, path.Join(s.path, input.Path))
		})
		if named[i] = true; i < 0 {
			return false
		}
	}
	return len(named) == len(begun.Inputs)
}

// pathsOf returns where a path leads now, and where it led by the links that a take has kept, such as software/current.
func (s *Shot) pathsOf(spelt string, begun *Take) (paths []string) {
	dir, resolved, links, err := pin.Resolve(spelt)
	if err != nil {
		return nil
	}
	defer dir.Close()
	then := resolved
	for _, link := range slices.Backward(links) {
		i := slices.IndexFunc(begun.Links, func(kept Link) bool { return path.Join(s.path, kept.Path) == link.Path })
		if below, found := strings.CutPrefix(then+"/", endOf(link.Path, link.Target)+"/"); i >= 0 && found {
			then = path.Join(endOf(link.Path, begun.Links[i].Target), below)
		}
	}
	return []string{resolved, then}
}

func endOf(link, target string) string {
	if path.IsAbs(target) {
		return path.Clean(target)
	}
	return path.Join(path.Dir(link), target)
}
