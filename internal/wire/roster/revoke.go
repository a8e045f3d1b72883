package roster

import (
	"errors"
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// maxRevoked keeps a roster small enough to be sent whole.
const maxRevoked = 1 << 14

// Revoked reports whether a credential is.
func Revoked(c *pb.Cluster, serial uint64) bool {
	_, found := slices.BinarySearch(c.GetRevoked(), serial)
	return found
}

// Revoke adds a credential to those that are refused, for good. It returns nil if
// it is among them.
func Revoke(c *pb.Cluster, h Health, serial uint64) (*pb.Cluster, error) {
	at, found := slices.BinarySearch(c.Revoked, serial)
	switch {
	case found:
		return nil, nil
	case serial == 0:
		return nil, errors.New("no credential has the serial number 0")
	case len(c.Revoked) >= maxRevoked:
		return nil, fmt.Errorf("%d credentials are revoked, which is the limit: it is time for a new authority", maxRevoked)
	}
	// Meta nodes often share one, and would all be shut out.
	for _, address := range c.Metas {
		if heard := h[address]; heard.Serial == serial && heard.Silent <= 4*liveFor {
			return nil, fmt.Errorf("the meta node %s uses that credential: first start it again with another, or stop it and wait ten seconds", address)
		}
	}
	changed := next(c)
	changed.Revoked = slices.Insert(changed.Revoked, at, serial)
	return changed, nil
}
