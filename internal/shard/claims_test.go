package shard

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestClaimsMayArriveInEitherOrder(t *testing.T) {
	for _, test := range []struct{ first, second *pb.Claims }{
		{&pb.Claims{Next: 3, Pending: []uint64{1, 2}}, &pb.Claims{Next: 3, Pending: []uint64{2}}},
		{&pb.Claims{Next: 3, Pending: []uint64{1, 2}}, &pb.Claims{Next: 6, Pending: []uint64{2, 4}}},
	} {
		inOrder, reversed := bothClaims(bothClaims(nil, test.first), test.second), bothClaims(bothClaims(nil, test.second), test.first)
		if !proto.Equal(inOrder, test.second) || !proto.Equal(reversed, test.second) {
			t.Errorf("%v and then %v give %v, and in reverse %v", test.first, test.second, inOrder, reversed)
		}
	}
}
