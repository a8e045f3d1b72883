package wire

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestEveryLimitNamesAField(t *testing.T) {
	for name := range fieldLimits {
		if _, err := protoregistry.GlobalFiles.FindDescriptorByName(name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func nested(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(parts, nil))
}

func TestNoEncodingGetsAListPastItsLimit(t *testing.T) {
	half := nested(2, make([]byte, MaxClaims/2+1))
	for name, changes := range map[string][]byte{
		"packed":              nested(5, nested(2, make([]byte, MaxClaims+1))),
		"one by one":          nested(5, bytes.Repeat([]byte{2 << 3, 0}, MaxClaims+1)),
		"in two runs":         nested(5, half, half),
		"in merging messages": bytes.Repeat(nested(5, half), 2),
		"lists within a list": bytes.Repeat(nested(1, bytes.Repeat(nested(4), maxList)), 8),
	} {
		if _, err := decodeWeighed[pb.Changes](t.Context(), Request{Message: changes}, 0); !Is(err, pb.Failure_MALFORMED) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

type fullMeter struct{}

var errFull = errors.New("full")

func (fullMeter) Charge(context.Context, Cost) error { return errFull }

// largestCommit has more objects than our client puts in one.
func largestCommit(t testing.TB) []byte {
	holder := &pb.Staged_Holder{Store: 600, Incarnation: 1 << 30, Receipt: make([]byte, 16)}
	staged := &pb.Staged{Object: &pb.Object{Version: &pb.Version{Permit: make([]byte, 16)}}, Holders: []*pb.Staged_Holder{holder, holder, holder}}
	changes := &pb.Changes{}
	for range 1 << 14 {
		changes.Files = append(changes.Files, &pb.FileChange{Objects: []*pb.Staged{staged}})
	}
	encoded, err := proto.Marshal(&pb.CommitRequest{Steps: []*pb.Step{{Op: &pb.Step_Changes{Changes: changes}}}})
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestALargeCommitIsDecodedOnlyOnceItIsPaidFor(t *testing.T) {
	call := Request{Message: largestCommit(t)}
	if _, err := decodeWeighed[pb.CommitRequest](t.Context(), call, 0); err != nil {
		t.Error(err)
	}
	call.Meter = fullMeter{}
	if allocations := testing.AllocsPerRun(3, func() {
		if _, err := decodeWeighed[pb.CommitRequest](t.Context(), call, 0); !errors.Is(err, errFull) {
			t.Errorf("without room, it got %v", err)
		}
	}); allocations > 100 {
		t.Errorf("refusing it took %v allocations", allocations)
	}
}

// Whatever our own encoder writes, within the limits, is let in.
func FuzzWeighing(f *testing.F) {
	f.Add(nested(3, nested(2, nested(5, nested(2, []byte{1, 2, 3})))))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeWeighed[pb.CommitRequest](t.Context(), Request{Message: data}, 0)
		request, err := decode[pb.CommitRequest](data)
		if err != nil || len(data) > 16 {
			return
		}
		encoded, _ := encode(request)
		if _, err := decodeWeighed[pb.CommitRequest](t.Context(), Request{Message: encoded}, 0); err != nil {
			t.Error(err)
		}
	})
}
