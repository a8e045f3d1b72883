package stores

import "github.com/realmfs/realmfs/internal/wire/pb"

// State is what the stores remember of a session: its Numbers and its Reservation.
type State struct {
	LastVersion, LastRequest uint64
	ReservedAt               []uint32 // Stores.
}

// Save is for a session that is neither staging nor reserving.
func (r *Reservation) Save() State { return State{r.Numbers.Last(), r.requests, r.group.GetMembers()} }

// Restore undoes Save. The caller must give back what is held before it reserves more.
func (r *Reservation) Restore(state State) {
	r.Numbers.last.Store(state.LastVersion)
	if r.requests = state.LastRequest; len(state.ReservedAt) > 0 {
		r.group = &pb.Group{Members: state.ReservedAt}
	}
}
