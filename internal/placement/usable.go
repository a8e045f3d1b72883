package placement

import (
	"math"
	"sort"
)

// Usable returns how many bytes of new data fit into the stores' free space, which is given by failure domain.
// The copies of an object lie on different stores, and in as many domains as there are. So room that one store
// or one domain has beyond the others' is of no use.
func Usable(cluster *Map, free map[string][]uint64) uint64 {
	span := len(free)
	for _, group := range cluster.Groups {
		if cluster.Narrow(group) && !cluster.Confined(group) && cluster.HasRoom(group) { // It takes writes until it can be widened.
			span = min(span, len(cluster.Domains(group)))
		}
	}
	return usableAcross(uint64(span), free)
}

// usableAcross is for copies in at least so many domains.
func usableAcross(span uint64, free map[string][]uint64) uint64 {
	var sum, stores uint64
	for _, domain := range free {
		for _, bytes := range domain {
			sum, stores = sum+bytes/Replicas, stores+1
		}
	}
	copies := min(Replicas, stores)
	inOneDomain := copies + 1 - min(copies, span)
	fits := func(data uint64) bool {
		var room uint64
		for _, domain := range free {
			var here uint64
			for _, bytes := range domain {
				here += min(bytes, data)
			}
			room += min(here, inOneDomain*data)
		}
		return room >= copies*data
	}
	return uint64(sort.Search(int(min(sum, math.MaxInt)), func(data int) bool { return !fits(uint64(data) + 1) }))
}
