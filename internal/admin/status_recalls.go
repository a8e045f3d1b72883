package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// KeptFile is a file whose writer has been asked for it over a minute ago, and has yet to give it up.
type KeptFile struct {
	Inode   uint64 `json:"inode"`
	Session uint64 `json:"session"`
	Client  string `json:"client"` // Empty if the timeline did not say.
	Seconds uint32 `json:"seconds"`
}

// noteRecalls takes a shard's oldest recalls. Only those that make calls fail are troubles, since a slow link is no fault.
func (s *survey) noteRecalls(ctx context.Context, recalls []*pb.ShardStatus_Recall) {
	for _, recall := range recalls {
		kept := KeptFile{Inode: recall.Ino, Session: recall.Holder, Client: s.clientName(ctx, recall.Holder), Seconds: recall.Seconds}
		s.KeptFiles = append(s.KeptFiles, kept)
		if time.Duration(kept.Seconds)*time.Second < wire.RecallPatience {
			continue
		}
		s.Ill(Trouble{
			What: fmt.Sprintf("the client %q (session %d) has kept a file from other writers for over %.0f minutes",
				kept.Client, kept.Session, wire.RecallPatience.Minutes()),
			Response: "it is still saving, so it keeps its writes, and the others' writes to that file fail with ETIMEDOUT",
			Advice:   fmt.Sprintf("look at its link; 'realmfs clients fence %d' frees the file, and loses what that client has not saved", kept.Session),
		})
	}
}

// clientName returns an empty string for a session that has ended, or if the timeline does not answer.
func (s *survey) clientName(ctx context.Context, session uint64) string {
	if i := slices.IndexFunc(s.KeptFiles, func(kept KeptFile) bool { return kept.Session == session }); i >= 0 {
		return s.KeptFiles[i].Client
	}
	page := askLeader(ctx, s, realm.Timeline, wire.Sessions, &pb.SessionsRequest{After: session - 1}).reply.GetSessions()
	if len(page) == 0 || page[0].Session.GetId() != session {
		return ""
	}
	return page[0].Session.Client
}
