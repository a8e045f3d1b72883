package stores

import (
	"context"
	"errors"
	"fmt"
	"time"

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

// IsGone reports whether every store that might have a version says that it has not. It does not wait for silent ones.
func (p *Pool) IsGone(ctx context.Context, version *pb.Version) bool {
	ctx, cancel := context.WithTimeout(ctx, wire.LongPoll)
	defer cancel()
	gone := func() bool {
		_, err := p.Read(ctx, version, 0, 1, 0)
		return errors.Is(err, ErrGone)
	}
	// The version's group may have moved. A failure has the map fetched again, so the second try would find it.
	return gone() && wire.Sleep(ctx, wire.LongPoll/4) == nil && gone()
}

// codedRetryRest spaces the tries at a coded version, since each failed one has asked a shard and many stores.
const codedRetryRest = time.Second

// Fetch is Read followed by GoneIfGivenUp.
func (p *Pool) Fetch(ctx context.Context, version *pb.Version, offset, length, least int) ([]byte, error) {
	data, err := p.Read(ctx, version, offset, length, least)
	if err != nil && version.GetColumn() != 0 {
		_ = wire.Sleep(ctx, codedRetryRest)
	}
	return data, p.GoneIfGivenUp(ctx, version, err)
}
