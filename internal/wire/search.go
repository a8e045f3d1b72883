package wire

import (
	"context"
	"time"
)

// SearchMeter is a Meter that also charges for reads whose work is known only afterwards.
type SearchMeter interface {
	// SearchDebt returns how long the caller must wait until its earlier ones are paid for.
	SearchDebt() time.Duration
	// Searched charges for one that has just ended.
	Searched(began time.Time)
}

// BeginSearch waits until the caller of a method that has Work may begin a long read, and enter has given
// it a turn. One that is in debt waits without a turn, since other machines share those.
func BeginSearch(ctx context.Context, enter func() (leave func(), _ error)) (end func(), _ error) {
	meter, metered := ctx.Value(meterKey{}).(SearchMeter)
	if !metered {
		return enter()
	}
	for {
		leave, err := enter()
		if err != nil {
			return nil, err
		}
		began, debt := time.Now(), meter.SearchDebt()
		if debt <= 0 {
			return func() { meter.Searched(began); leave() }, nil
		}
		if leave(); Sleep(ctx, debt) != nil {
			return nil, ErrOverloaded
		}
	}
}
