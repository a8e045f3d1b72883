package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// UpgradeReport says how far a rolling upgrade is. Without one, its three levels are equal.
type UpgradeReport struct {
	Level      level.Level `json:"level"`
	MountFloor level.Level `json:"mount_floor"` // The lowest level that a mount may have.
	Target     level.Level `json:"target"`      // The highest that any server runs.
	// HeldBackBy names the servers that keep the level below the target.
	HeldBackBy []string `json:"held_back_by"`
	// OldMounts counts the clients that keep the floor below the target. Only the first few are named.
	OldMounts     uint64          `json:"old_mounts"`
	OldMountNames []string        `json:"old_mount_names"`
	Servers       []ServerProgram `json:"servers,omitempty"`
}

// ServerProgram is what one server runs. The release and the level are zero while it is silent.
type ServerProgram struct {
	Name    string      `json:"name"`
	Address string      `json:"address"`
	Release string      `json:"release"`
	Level   level.Level `json:"level"`
}

func newUpgradeReport(status *pb.UpgradeStatus, names map[string]string) *UpgradeReport {
	r := &UpgradeReport{
		Level: level.Level(status.Level), MountFloor: level.Level(status.MountFloor), Target: level.Level(status.Target),
		HeldBackBy: []string{}, OldMounts: status.OldMounts, OldMountNames: append([]string{}, status.OldMountNames...),
	}
	for _, server := range status.Servers {
		name := "meta " + server.Address
		if server.Store != 0 {
			name = fmt.Sprint("store ", server.Store)
		}
		name = cmp.Or(names[server.Address], name)
		r.Servers = append(r.Servers, ServerProgram{name, server.Address, server.Program.GetRelease(), level.Level(server.Program.GetLevel())})
		if server.HoldsBack {
			r.HeldBackBy = append(r.HeldBackBy, name)
		}
	}
	return r
}

// NextStep says what the upgrade waits for, or returns "" if it is complete.
func (r *UpgradeReport) NextStep() string {
	switch {
	case len(r.HeldBackBy) > 0:
		return fmt.Sprintf("these servers are silent, or still run a release below level %d: %s", r.Target, Abridge(r.HeldBackBy))
	case r.Level < r.Target:
		return fmt.Sprintf("all servers can run level %d, and can still go back until you run 'realmfs upgrade finish'", r.Target)
	case r.OldMounts > 0:
		return r.describeOldMounts()
	case r.MountFloor < r.Target:
		return fmt.Sprintf("all mounts run level %d, and older ones may join until you run 'realmfs upgrade finish --mounts'", r.Target)
	}
	return ""
}

func (r *UpgradeReport) describeOldMounts() string {
	named := r.OldMountNames[:min(maxNamed, len(r.OldMountNames))]
	text := fmt.Sprintf("these mounts still run a release below level %d: %s", r.Target, strings.Join(named, ", "))
	if more := r.OldMounts - uint64(len(named)); more > 0 {
		text += fmt.Sprintf(" and %d more ('realmfs clients list' shows all)", more)
	}
	return text
}

// UpgradeStatus asks the timeline. The target is at least this program's level. Unlike
// the other commands, it also works on a cluster that has left this program behind.
func UpgradeStatus(ctx context.Context, network wire.Network, target Target) (*UpgradeReport, error) {
	router, err := discover(ctx, network, target.Metas)
	if err != nil {
		return nil, err
	}
	status, err := ask(ctx, router, wire.UpgradeStatus, realm.Timeline, &pb.UpgradeRequest{Level: int32(level.Highest)})
	if err != nil {
		return nil, err
	}
	return newUpgradeReport(status, target.Names), nil
}

// FinishUpgrade raises the level to the target, and the mount floor too if asked to.
// It changes nothing if some node holds either of those back.
func FinishUpgrade(ctx context.Context, network wire.Network, target Target, mounts bool) (*UpgradeReport, error) {
	router, err := discover(ctx, network, target.Metas)
	if err != nil {
		return nil, err
	}
	status, err := ask(ctx, router, wire.FinishUpgrade, realm.Timeline, &pb.UpgradeRequest{Level: int32(level.Highest), Mounts: mounts})
	if err == nil {
		return newUpgradeReport(status, target.Names), nil
	}
	if !errors.Is(err, syscall.EBUSY) {
		return nil, fmt.Errorf("the upgrade may or may not be finished, so run this again before any server goes back: %w", err)
	}
	if report, _ := UpgradeStatus(ctx, network, target); report != nil && len(report.HeldBackBy) > 0 {
		err = errors.New(report.NextStep())
	} else if report != nil && mounts && report.OldMounts > 0 {
		err = errors.New(report.describeOldMounts())
	}
	return nil, fmt.Errorf("cannot finish the upgrade: %w", err)
}

// askUpgrade notes an upgrade that is under way. That is no trouble, and not every credential may ask.
func (s *survey) askUpgrade(ctx context.Context) {
	if a := askLeader(ctx, s, realm.Timeline, wire.UpgradeStatus, &pb.UpgradeRequest{}); a.reply.GetTarget() > a.reply.GetMountFloor() {
		s.Upgrade = newUpgradeReport(a.reply, s.target.Names)
		s.Upgrade.Servers = nil
	}
}
