package hostile

import (
	"slices"
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestACacheMayCallTheseMethodsOnly(t *testing.T) {
	inStudio(t, func(s *studio) {
		served := s.render().served()
		s.Net.SetHolder("cache", s.holder(credential.Cache))
		want := []uint16{wire.Hello.ID, wire.Leader.ID, wire.Heartbeat.ID, wire.Roster.ID, wire.Read.ID, wire.PermitCheck.ID, wire.ReadBlob.ID, wire.ConfirmEdition.ID, wire.AwaitLead.ID}
		a := s.render()
		if got := a.admitted(served, "cache", false); !slices.Equal(got, want) {
			t.Errorf("a cache may call %v, not %v", got, want)
		}
		if got := a.admitted(served, "cache", true); slices.ContainsFunc(got, func(id uint16) bool { return !slices.Contains(want, id) }) {
			t.Errorf("through a relay, a cache may call %v", got)
		}
	})
}

// permitted returns the frame's version, with the attacker's own permit.
func (a *attacker) permitted() *pb.Version {
	ino := a.ino(frame)
	reply, err := askShard(a, wire.Stat, &pb.StatRequest{Header: a.header(ino), Ino: ino, Objects: 1})
	a.ok(err)
	return reply.Objects[0].Version
}

func TestACacheGivesNothingWithoutAPermit(t *testing.T) {
	inStudio(t, func(s *studio) {
		defer s.startCache().Close()
		reader, outsider := s.render(), s.attacker("outsider", s.holder(credential.Render, far))
		version := reader.permitted()
		read := func(a *attacker, version *pb.Version, warm bool) ([]byte, error) {
			_, data, err := wire.ReadCached.CallBulk(s.ctx, a.router.Node, "cache", &pb.ReadCachedRequest{Version: version, Length: 100, Warm: warm}, nil)
			return data, err
		}
		if data, err := read(reader, version, false); string(data) != frame {
			t.Fatalf("with a permit, the cache gave %q: %v", data, err)
		}
		for _, warm := range []bool{false, true} {
			s.refused("another's permit", second(read(outsider, version, warm)), syscall.EACCES)
			s.refused("no permit", second(read(outsider, withPermit(version, nil), warm)), syscall.EACCES)
			s.refused("its own pass", second(read(outsider, withPermit(version, outsider.pass), warm)), syscall.EACCES)
			s.refused("another version's permit", second(read(reader, withPermit(s.versionOf(secret), version.Permit), warm)), syscall.EACCES)
		}
		for i := range version.Permit {
			changed := slices.Clone(version.Permit)
			changed[i]++
			s.refused("a changed permit", second(read(reader, withPermit(version, changed), false)), syscall.EACCES)
		}
	})
}

func TestOnlyACacheReadsWithAnothersPermit(t *testing.T) {
	inStudio(t, func(s *studio) {
		holder := s.holder(credential.Render, shot)
		reader := s.attacker("reader", holder)
		version := reader.permitted()
		s.Net.SetHolder("cache", s.holder(credential.Cache))
		s.Net.SetHolder("outsider", s.holder(credential.Administrator))
		read := func(node string, version *pb.Version, serial uint64) error {
			request := &pb.ReadRequest{Version: version, Length: 100, Reader: serial}
			return second(wire.Read.Call(s.ctx, wire.NewNode(s.Net.Node(node)), reader.cluster.Store(1).Address, request))
		}
		s.ok(read("cache", version, holder.Serial))
		s.refused("a cache by itself", read("cache", version, 0), syscall.EACCES)
		s.refused("a cache with no permit", read("cache", s.versionOf(secret), holder.Serial), syscall.EACCES)
		s.refused("another role", read("outsider", version, holder.Serial), syscall.EACCES)
	})
}
