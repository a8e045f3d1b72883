package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/timeline/mend"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Recovery says what a forced recovery does.
type Recovery struct {
	Kept      []string `json:"kept"`
	Abandoned []string `json:"abandoned"`
	Warning   string   `json:"warning"`
	Done      bool     `json:"done"`
}

// ForceRecovery tells a meta node that waits for others (R15) to make do with
// those that answer now. Unless acceptLoss is set, it only finds out what would happen.
func ForceRecovery(ctx context.Context, network wire.Network, address string, acceptLoss bool) (*Recovery, error) {
	reply, err := call(ctx, wire.NewNode(network), address, replica.ForceRecovery, &pb.ForceRecoveryRequest{AcceptDataLoss: acceptLoss}, leaderLimit)
	if err != nil {
		return nil, err
	}
	return &Recovery{Kept: reply.Kept, Abandoned: reply.Abandoned, Warning: reply.Warning, Done: acceptLoss}, nil
}

// RecoveryReport says what the latest recovery from a loss of metadata has done.
type RecoveryReport struct {
	Era      uint64    `json:"era"` // Its first position.
	Began    time.Time `json:"began"`
	Over     bool      `json:"over"`
	Accepted bool      `json:"accepted"` // Until then the stores delete nothing.
	// AwaitsBackup means that they delete nothing even so, until a new backup has taken the place of the earlier ones.
	AwaitsBackup bool `json:"awaits_backup,omitempty"`
	// Backup is the one that was restored, or 0 after any other recovery.
	Backup uint64 `json:"backup,omitempty"`

	RemovedNames     uint64 `json:"removed_names"`
	FoundInodes      uint64 `json:"found_inodes"`
	DeletedSnapshots uint64 `json:"deleted_snapshots"` // Nothing was left of them, or somebody had deleted them in the lost time.
	StoppedRestores  uint64 `json:"stopped_restores"`
	// Stopped lists those rollbacks and clones. Each may be half done, unless it has been repeated.
	// One that was repeated several times is listed with each of its snapshots.
	Stopped []RestoreReport `json:"stopped,omitempty"`
	// Unlisted is how many of them are left out, if there are thousands.
	Unlisted uint64 `json:"unlisted,omitempty"`

	// Until the recovery is accepted, Remains counts the snapshots of which any recovery has found a part lost.
	// Rescues has their paths, and those of the snapshots that recoveries have taken, or the first thousands of them.
	Remains uint64   `json:"remains,omitempty"`
	Rescues []string `json:"rescues,omitempty"`
}

func reportRecovery(r *pb.Recovery, status *pb.TimelineStatus) *RecoveryReport {
	if r == nil {
		return nil
	}
	report := &RecoveryReport{
		Era: r.Era, Began: time.Unix(0, r.Time).UTC(), Over: r.Stage == pb.Recovery_OVER, Accepted: !r.Pending || r.AwaitsBackup,
		AwaitsBackup: r.AwaitsBackup, Backup: r.Backup,
		RemovedNames: r.RemovedNames, FoundInodes: r.FoundInodes, DeletedSnapshots: r.DeletedSnapshots,
		StoppedRestores: status.UnlistedStopped, Unlisted: status.UnlistedStopped, Remains: status.Remains,
	}
	for _, path := range status.RescuePaths {
		report.Rescues = append(report.Rescues, string(path))
	}
	for i, job := range status.Stopped {
		if i == 0 || job.Number != status.Stopped[i-1].Number {
			report.StoppedRestores++
		}
		report.Stopped = append(report.Stopped, reportRestore(job))
	}
	return report
}

// servesRestoredBackup reports whether the cluster has been restored, and the stores still keep all that came after the backup.
func servesRestoredBackup(r *pb.Recovery) bool {
	return r.GetBackup() != 0 && r.Stage == pb.Recovery_OVER && r.Pending
}

// Mended reports whether the groups disagreed in anything.
func (r *RecoveryReport) Mended() bool {
	return r.RemovedNames+r.FoundInodes+r.DeletedSnapshots+r.StoppedRestores > 0
}

// Changes says what was done to make the groups agree.
func (r *RecoveryReport) Changes() string {
	return fmt.Sprintf("names removed because their files were lost: %d, nameless files and directories now at /%s*: %d, "+
		"snapshots wholly lost, or deleted since: %d, rollbacks and clones that may be half done: %d",
		r.RemovedNames, mend.FoundPrefix, r.FoundInodes, r.DeletedSnapshots, r.StoppedRestores)
}

func (s *survey) noteRecovery(status *pb.TimelineStatus) {
	if status.Recovery.GetStage() == pb.Recovery_OVER && status.RecoveryAwaits != "" {
		s.Ill(Trouble{
			What:     "most stores have not joined since the recovery, and only they may know of a revocation",
			Response: "rollbacks and clones, and with TLS all mounts and commands without a server's credential, are served only once most stores have joined or been removed",
			Advice:   "start those stores, or if they are gone for good, remove them with a server's credential",
		})
	}
	switch s.Recovery = reportRecovery(status.Recovery, status); {
	case s.Recovery == nil:
	case !s.Recovery.Over:
		s.Ill(Trouble{
			What:     "the cluster is recovering from a loss of metadata, and awaits " + cmp.Or(status.RecoveryAwaits, "the shards"),
			Response: "clients wait until the timeline and every shard agree again",
			Advice:   "if a shard has no leader, start its crew, or force that to recover too",
		})
	case servesRestoredBackup(status.Recovery) && !s.Recovery.Mended():
		// A backup is consistent, and the operator has already agreed to what it loses.
	case !s.Recovery.Accepted:
		s.Ill(Trouble{
			What: fmt.Sprintf("the recovery of %s, which may have lost confirmed changes, has not been accepted (%s)",
				s.Recovery.Began.Format(time.RFC3339), s.Recovery.Changes()),
			Response: "the stores delete nothing, so no space is freed",
			Advice:   "run 'realmfs fsck' and look at the latest work; then run 'realmfs accept-recovery'",
		})
		for _, job := range s.Recovery.Stopped {
			s.Ill(stoppedTrouble(job))
		}
		if len(s.Recovery.Rescues) > 0 {
			s.Ill(rescuesTrouble(s.Recovery))
		}
		if s.Recovery.Unlisted > 0 {
			s.Ill(Trouble{
				What:     fmt.Sprintf("%d more rollbacks and clones fell into the lost time", s.Recovery.Unlisted),
				Response: "the recovery has repeated or renamed those that were half done",
				Advice:   "look for snapshots named 'before-recovery-*', and for files and directories named '*.half-done-*'",
			})
		}
	}
}

// namedRescues is how many snapshots the text of a status names.
const namedRescues = 10

func rescuesTrouble(r *RecoveryReport) Trouble {
	names := fmt.Sprintf("%q", r.Rescues[:min(len(r.Rescues), namedRescues)])
	if len(r.Rescues) > namedRescues {
		names += " and more, which --json lists"
	}
	return Trouble{
		What:     fmt.Sprintf("recoveries have left snapshots, of which %d are the remains of incomplete ones: %s", r.Remains, names),
		Response: "they are kept until somebody deletes them, and may have the only copy of a file",
		Advice:   "copy from them whatever is still wanted, and delete them",
	}
}

func stoppedTrouble(job RestoreReport) Trouble {
	which := fmt.Sprintf("the %s of %q, begun at %s,", job.Kind, job.Path, job.Began.UTC().Format(time.RFC3339))
	if job.Undo != "" {
		return Trouble{
			What:     which + " was half done, and the recovery has repeated it",
			Response: fmt.Sprintf("what had been saved there since has stayed, unless it was lost or its directory is now in /%s*; the snapshot %q shows how the recovery found it", mend.FoundPrefix, job.Undo),
			Advice:   "look at the latest work there, and then delete that snapshot",
		}
	}
	if job.SetAside != "" {
		return Trouble{
			What:     which + " is half done, and the recovery could not finish it",
			Response: fmt.Sprintf("so that nobody takes it for whole, it has been renamed %q", job.SetAside),
			Advice:   "make it whole, as by a rollback to another snapshot, and rename it back; or remove it",
		}
	}
	return Trouble{
		What:     which + " may be half done",
		Response: "the recovery could not finish it, so that place may have both old and new files",
		Advice:   "repeat it, after removing what there is of a clone",
	}
}

// AcceptOptions tunes AcceptRecovery.
type AcceptOptions struct {
	// KeepBackups has the stores wait for the next backup, unless the new era has one. Otherwise the earlier ones expire at once.
	KeepBackups bool
	// MissingData leaves out the check that the stores have all that the shards name.
	MissingData bool
}

// AcceptRecovery lets the stores delete again, and with that gives up the data of
// whatever the latest recovery has lost. It returns once the data of forgotten stripes is redundant again.
func AcceptRecovery(ctx context.Context, network wire.Network, metas []string, options AcceptOptions) (*RecoveryReport, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	status, err := ask(ctx, router, wire.TimelineStatus, realm.Timeline, &pb.Empty{})
	switch {
	case err != nil:
		return nil, err
	case status.Recovery == nil:
		return nil, errors.New("this cluster has never had to recover from a loss of metadata")
	case status.Recovery.Stage != pb.Recovery_OVER:
		return nil, errors.New("the recovery is not over yet; 'realmfs status' says what it awaits")
	}
	if err := awaitDecoding(ctx, router, status.Map); err != nil {
		return nil, err
	}
	if status.Recovery.Pending && !status.Recovery.AwaitsBackup && !options.MissingData {
		if err := checkData(ctx, router); err != nil {
			return nil, err
		}
	}
	request := &pb.AcceptRecoveryRequest{Era: status.Recovery.Era, KeepBackups: options.KeepBackups}
	accepted, err := ask(ctx, router, wire.AcceptRecovery, realm.Timeline, request)
	if err != nil {
		return nil, err
	}
	left, err := awaitSpares(ctx, router)
	if left.pieces > 0 {
		err = fmt.Errorf("the recovery is accepted, but about %d coded pieces may still be the only copies of their data: "+
			"wipe and remove no store, see 'realmfs status', and then run this again", left.pieces)
	}
	return reportRecovery(accepted, status), err
}
