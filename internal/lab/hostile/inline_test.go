package hostile

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestAnInlineObjectIsChecked(t *testing.T) {
	inStudio(t, func(s *studio) {
		a, data := s.render(), []byte("tiny")
		file := a.create("tiny")
		for name, object := range map[string]*pb.Object{
			"another's version":       {Length: 4, Data: data, Version: s.versionOf(secret)},
			"more length than bytes":  {Length: 5, Data: data},
			"more bytes than length":  {Length: 3, Data: data},
			"a place after the first": {Length: 4, Data: data, Index: 1},
			"neither form":            {Length: 4},
		} {
			s.refused(name, a.put(file, &pb.Staged{Object: object}), syscall.EINVAL)
		}
		large := &pb.Object{Length: realm.MaxInline + 1, Data: make([]byte, realm.MaxInline+1)}
		if a.put(file, &pb.Staged{Object: large}) == nil {
			t.Error("an inline object above the limit was committed")
		}
		s.ok(a.put(file, &pb.Staged{Object: &pb.Object{Length: 4, Data: data}}))
		s.holds(shot+"/tiny", "tiny")
		s.sound()
	})
}
