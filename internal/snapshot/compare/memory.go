package compare

import (
	"context"

	"google.golang.org/protobuf/proto"
)

// A comparison keeps most of what it reads, and a path for each name. Either can be far larger
// than the list of changes that comes out, so whoever compares for others counts them as they grow.

const (
	recordMemory = 400 // An inode or an entry, and its places in maps and lists.
	// copies stands for decoding, for lists that grow, and for encoding the result.
	copies      = 4
	indexMemory = copies * 8 // An object's index in a list.
)

type reserveKey struct{}

// Metered makes comparisons tell reserve about the memory that they take, from several
// goroutines. It is an estimate, and nothing is given back. An error ends the comparison.
func Metered(ctx context.Context, reserve func(bytes int) error) context.Context {
	return context.WithValue(ctx, reserveKey{}, reserve)
}

func reserveReply(ctx context.Context, reply proto.Message, records int) error {
	return reserve(ctx, records*recordMemory+copies*proto.Size(reply))
}

func reserveEdge(ctx context.Context, e Edge) error {
	return reserve(ctx, recordMemory+copies*len(e.Path))
}

func reserve(ctx context.Context, bytes int) error {
	if meter, _ := ctx.Value(reserveKey{}).(func(int) error); meter != nil {
		return meter(bytes)
	}
	return nil
}
