package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/realmfs/realmfs/internal/wire"
)

// ErrMissingData is why a recovery is not accepted without AcceptOptions.MissingData.
var ErrMissingData = errors.New("the recovery is not accepted, since file data is missing")

// checkData refuses if any version is lost. Another backup or a better disk of a meta
// may lack none, and accepting the recovery gives up what those need.
func checkData(ctx context.Context, router *wire.Router) error {
	f, err := findLost(ctx, router, DefaultPatience)
	if err != nil {
		return fmt.Errorf("the recovery is not accepted, since its file data could not be checked: %w", err)
	}
	if f.report.Lost == 0 {
		return nil
	}
	if len(f.silent) > 0 {
		return fmt.Errorf("%w: no store that answered has %d versions, and %d stores did not answer", ErrMissingData, f.report.Lost, len(f.silent))
	}
	return fmt.Errorf("%w: no store has %d versions", ErrMissingData, f.report.Lost)
}
