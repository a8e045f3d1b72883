package placement

import (
	"math"
	"slices"
)

// Spare returns how many bytes the stores can take, three copies of each, from the room that they report as
// spare. It counts groups that have no member in common, so that no store's room is counted twice.
func Spare(cluster *Map, health map[uint32]Health) (total uint64) {
	counted := map[uint32]bool{}
	for _, group := range cluster.Groups {
		if cluster.Confined(group) || slices.ContainsFunc(group.Members, func(id uint32) bool { return counted[id] }) {
			continue
		}
		least := uint64(math.MaxUint64)
		for _, id := range group.Members {
			if s := (store{Store: cluster.Store(id), Health: health[id]}); !s.absent() && (s.Status != nil || !s.Down) {
				least = min(least, s.Status.GetSpareBytes())
			}
		}
		if least == 0 || least == math.MaxUint64 {
			continue
		}
		total += least
		for _, id := range group.Members {
			counted[id] = true
		}
	}
	return total
}
