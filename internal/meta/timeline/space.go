package timeline

import "github.com/realmfs/realmfs/internal/placement"

// sumSpaceLocked keeps the last sums until every store that is up has reported. A new leader's are 0, which clients ignore.
func (l *leader) sumSpaceLocked(cluster *placement.Map) {
	var free, capacity uint64
	byDomain := map[string][]uint64{}
	for _, store := range cluster.Stores {
		if store.Out || store.Draining {
			continue
		}
		status := l.health[store.Id].Status
		if status == nil && !store.Down {
			return
		}
		if status != nil {
			byDomain[store.Domain] = append(byDomain[store.Domain], status.FreeBytes)
		}
		free += status.GetFreeBytes() / placement.Replicas
		capacity += status.GetCapacityBytes() / placement.Replicas
		// New data takes three copies. Coded data takes less, so the size grows by what coding has saved.
		for _, group := range status.GetGroups() {
			if set := cluster.SetOf(group.Id); set != nil {
				capacity += group.Bytes*uint64(set.Width().Data)/uint64(len(set)) - group.Bytes/placement.Replicas
			}
		}
	}
	l.free = placement.Usable(cluster, byDomain)
	l.capacity = capacity - (free - l.free) // What no write can use is not in use either.
}
