package faults

import (
	"context"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/lab/history"
)

// Plan returns the runs of a whole check, with consecutive seeds and the longest first. It plays
// every kind of round but the upgrades, which need a second program, twice: with read leases, and without them.
func Plan(dir string, seed uint64, progress io.Writer) (runs []Config) {
	everything := Config{TLS: true, Operator: true, Harsh: true, Crowds: true, Wide: true, Scenarios: true, Metas: 3}
	plain := Config{Wide: true, Scenarios: true, Metas: 3}
	tasks, light := Config{Tasks: true, Metas: 3}, Config{Tasks: true, Light: true, Metas: 3}
	spare, twoCrews, cached, narrow, coded := everything, everything, everything, everything, everything
	spare.Metas, twoCrews.Metas, cached.DiskCache, coded.Erasure = 4, 6, true, true
	narrow.Wide = false // These rounds leave too little room, or too slow a link, for its large writes.
	features := Config{Features: true, Light: true, Metas: 3}
	everyScenario := Config{Scenarios: true, Tasks: true, Features: true, Light: true, Metas: 3}
	busyScenarios := Config{Scenarios: true, Tasks: true, Features: true, Metas: 3}
	for _, run := range []struct {
		Config
		rounds string
	}{
		{narrow, "hung-store"},
		{plain, "long-outage flapping"},
		{everything, "clients wake"},
		{narrow, "flood full-newcomers slow-links"},
		{everything, "hung-reads bad-sector"},
		{twoCrews, "one-crew forced-recovery crew-outage"},
		{spare, "drain meta-drain stuck-drain"},
		{everything, "sick rolling"},
		{everything, "long-storm fences full"},
		{cached, "storm grey blackout hard-case early-mount new-shard"},
		{plain, "storm blackout storm hard-case storm"},
		{tasks, "leaders wake backups leaders clients"},
		{light, "leaders wake storm leaders fences"},
		{coded, "storm blackout drain hard-case"},
		{features, "leaders storm blackout wake full hard-case fences"},
		{everyScenario, "remount remount-faults remount-kills"},
		{busyScenarios, "leaders storm wake"},
		{Config{Site: true, Metas: 3}, "leaders storm wake"},
	} {
		for _, leaseless := range []bool{false, true} {
			run.Dir, run.Seed, run.Progress = dir, seed+uint64(len(runs)), progress
			run.Rounds, run.NoReadLeases = strings.Fields(run.rounds), leaseless
			runs = append(runs, run.Config)
		}
	}
	return runs
}

// Outcome is one run of a check. With Err set, the run itself failed and proves nothing.
type Outcome struct {
	Config   Config
	Report   *history.Report
	Err      error
	CutShort bool
}

// RunAll makes the runs, some side by side, and sends each outcome. It begins none once ctx has ended.
func RunAll(ctx context.Context, runs []Config, atOnce int) <-chan Outcome {
	outcomes := make(chan Outcome, len(runs))
	go func() {
		defer close(outcomes)
		var running errgroup.Group
		running.SetLimit(atOnce)
		for _, config := range runs {
			running.Go(func() error {
				if ctx.Err() == nil {
					report, err := Campaign(ctx, config, 1)
					outcomes <- Outcome{config, report, err, ctx.Err() != nil}
				}
				return nil
			})
		}
		_ = running.Wait() // The outcomes have the errors.
	}()
	return outcomes
}
