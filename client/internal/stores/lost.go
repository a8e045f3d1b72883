package stores

import (
	"context"
	"errors"
	"fmt"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// GoneIfGivenUp takes the failure of a read, or of a write that needs a base. A store that is silent may have
// the version, so callers wait for it. That ends only when an operator says so, by giving the version up.
func (p *Pool) GoneIfGivenUp(ctx context.Context, version *pb.Version, failure error) error {
	if failure == nil || errors.Is(failure, ErrGone) || wire.Barred(failure) || ctx.Err() != nil {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, wire.LongPoll)
	defer cancel()
	// If the shard does not answer, the next try asks again.
	if givenUp, _ := p.GivenUp(ctx, version); givenUp {
		return fmt.Errorf("%w, and an operator has given it up", ErrGone)
	}
	return failure
}

// Fetch is Read followed by GoneIfGivenUp.
func (p *Pool) Fetch(ctx context.Context, version *pb.Version, offset, length, least int) ([]byte, error) {
	data, err := p.Read(ctx, version, offset, length, least)
	return data, p.GoneIfGivenUp(ctx, version, err)
}
