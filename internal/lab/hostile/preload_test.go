package hostile

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// preload has store 1 keep a part for a second, and returns when the call has ended.
func (a *attacker) preload(version *pb.Version, data string) error {
	ctx, cancel := context.WithTimeout(a.ctx, time.Second)
	defer cancel()
	_, _, err := wire.Preload.CallBulk(ctx, a.router.Node, a.cluster.Store(1).Address, forwardedBy(1, whole(version, data)), [][]byte{[]byte(data)})
	return err
}

func fromParts(request *pb.WriteRequest, parts []uint64, rest ...*pb.WriteRequest_Extent) *pb.WriteRequest {
	request.Preloaded = &pb.WriteRequest_Preloaded{Parts: parts, Rest: rest}
	return request
}

func TestAPreloadedWriteHasOnlyItsClientsOwnBytes(t *testing.T) {
	inStudio(t, func(s *studio) {
		a := s.render()
		theirs := withPermit(s.versionOf(secret), a.pass)
		s.refused("preloading for another session", a.preload(theirs, secret), syscall.EACCES)
		s.refused("naming another session's parts", second(a.send(fromParts(whole(theirs, secret), []uint64{1}), "", 1)), syscall.EACCES)

		part, ended := a.newVersion(), make(chan error)
		go func() { ended <- a.preload(part, "take one") }()
		patched := fromParts(whole(a.newVersion(), "take two"), []uint64{part.Number}, &pb.WriteRequest_Extent{Offset: 5, Length: 3})
		s.ok(second(a.send(patched, "two", 1)))
		// The store's buffer held "take two" a moment ago.
		if _, err := a.send(fromParts(whole(a.newVersion(), "take two"), nil), "", 1); err == nil {
			t.Error("a write without bytes had those of an earlier one")
		}
		<-ended
		time.Sleep(10 * time.Millisecond) // The news has to reach the store.
		if _, err := a.send(fromParts(whole(a.newVersion(), "take one"), []uint64{part.Number}), "", 1); !wire.Is(err, pb.Failure_LACKS) {
			t.Errorf("naming a part whose call has ended: %v", err)
		}

		for what, request := range map[string]*pb.WriteRequest{
			"bytes past the end":   fromParts(whole(a.newVersion(), "four"), nil, &pb.WriteRequest_Extent{Offset: 1<<32 - 1, Length: 3}),
			"more bytes than came": fromParts(whole(a.newVersion(), "four"), nil, &pb.WriteRequest_Extent{Length: 4}),
			"too many parts":       fromParts(whole(a.newVersion(), "four"), make([]uint64, wire.MaxParts+1), &pb.WriteRequest_Extent{Length: 3}),
		} {
			if _, err := a.send(request, "two", 1); !wire.Is(err, pb.Failure_MALFORMED) {
				t.Errorf("%s: %v", what, err)
			}
		}
	})
}
