package placement

import (
	"fmt"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// clockSlack is how far the clocks of two leaders may differ, before one distrusts an end time that the other has set.
const clockSlack = time.Hour

// InMaintenance reports whether an operator has announced that a store may be away.
func InMaintenance(store *pb.Store) bool { return store.GetMaintenanceUntil() != 0 }

// CheckMaintenance refuses a length that a maintenance must not have.
func CheckMaintenance(length time.Duration) error {
	if length < time.Second || length > MaxWait {
		return fmt.Errorf("a maintenance lasts from 1s to %.0fh, not %v", MaxWait.Hours(), length)
	}
	return nil
}

// maintenanceExpired is true also of an end so far off that a wrong clock must have set it.
func maintenanceExpired(store *pb.Store, now time.Time) bool {
	left := time.Unix(0, store.MaintenanceUntil).Sub(now)
	return InMaintenance(store) && (left <= 0 || left > MaxWait+clockSlack)
}

func endMaintenance(store *pb.Store, now time.Time) {
	store.MaintenanceUntil, store.MaintenanceEnded = 0, now.UnixNano()
}
