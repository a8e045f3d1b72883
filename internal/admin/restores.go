package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// RestoreReport is a rollback or a clone that is under way.
type RestoreReport struct {
	Number uint64    `json:"number"`
	Kind   string    `json:"kind"` // "rollback" or "clone", or "aborted" while its copies are discarded.
	Path   string    `json:"path"` // Empty if it is aborted, or outside the credential's subtrees.
	Began  time.Time `json:"began"`
	// Switching means that it has begun to change names, and cannot be aborted any more.
	Switching bool   `json:"switching"`
	Failure   string `json:"failure,omitempty"` // Why the last try to finish it failed.
	// Undo is set if a recovery has repeated it. It names the snapshot of what was there before.
	Undo string `json:"undo,omitempty"`
	// SetAside is set if a recovery has left it half done. It is the name that the path has been given.
	SetAside string `json:"set_aside,omitempty"`
}

func reportRestore(job *pb.TimelineStatus_Restore) RestoreReport {
	report := RestoreReport{
		Number: job.Number, Kind: "rollback", Path: string(job.Path), Began: time.Unix(0, job.Began), Switching: job.Switching, Failure: job.Failure,
		Undo: string(job.Undo), SetAside: string(job.SetAside),
	}
	if job.Aborted {
		report.Kind = "aborted"
	} else if job.Clone {
		report.Kind = "clone"
	}
	return report
}

func (s *survey) noteRestores(restores []*pb.TimelineStatus_Restore) {
	for _, job := range restores {
		report := reportRestore(job)
		s.Restores = append(s.Restores, report)
		if job.Failure == "" {
			continue
		}
		trouble := Trouble{
			What:     fmt.Sprintf("%s %d, at %q, cannot finish: %s", report.Kind, job.Number, job.Path, job.Failure),
			Response: "it is tried again and again, and changes there get EBUSY",
		}
		if !job.Switching {
			trouble.Advice = fmt.Sprintf("give it up with 'realmfs snapshot abort %d', and run 'realmfs fsck'", job.Number)
		}
		s.Ill(trouble)
	}
}

// AbortRestore gives up a rollback or a clone that has not begun to switch names. Its
// target stays as it was, and its caller gets ECANCELED.
func AbortRestore(ctx context.Context, network wire.Network, metas []string, number uint64) error {
	router, err := connect(ctx, network, metas)
	if err == nil {
		_, err = ask(ctx, router, wire.AbortRestore, realm.Timeline, &pb.AbortRestoreRequest{Restore: number})
	}
	return err
}
