package shard

import (
	"slices"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestEveryPageOfASurveyFitsInAMessage(t *testing.T) {
	const files = 64
	m, state := NewMachine(1), kv.NewState(newWorld(t).db)
	m.keys.records = kv.Key("apart from the world's")
	m.load(state)
	writer := m.records.Write(state, 1)
	parents := slices.Repeat([]uint64{uint64(realm.DirIno(2, realm.MaxPosition))}, realm.MaxLinks)
	for serial := range uint64(files) {
		writer.Put(&pb.Inode{Ino: uint64(realm.FileIno(1, serial+1)), Mode: syscall.S_IFREG, Links: realm.MaxLinks, Parents: parents})
	}
	writer.Finish()

	request, listed := &pb.SurveyRequest{Kind: pb.SurveyRequest_INODES}, 0
	for more := true; more; more = len(request.Resume) > 0 {
		page := m.records.Read(state).Survey(request, surveyStride, false, m.hasTaken(state))
		if size := proto.Size(page); size > wire.MaxMessage {
			t.Fatalf("a page has %d bytes", size)
		}
		request.Resume, listed = page.Resume, listed+len(page.Inodes)
	}
	if listed != files {
		t.Errorf("the survey lists %d of %d files", listed, files)
	}
}
