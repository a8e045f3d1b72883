package cli

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/lab/faults"
	"github.com/realmfs/realmfs/internal/lab/history"
)

// coresPerCheck is what one cluster of a check needs, or its time limits fail for lack of processors.
const coresPerCheck = 8

func newTortureCheck() *cobra.Command {
	var dir string
	var seed uint64
	var clusters int
	var rounds []string
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Play every kind of round on fresh seeds, and give each promise its verdict",
		Long: `Torture new clusters with every kind of round, with read leases and without them.
Print each run with the options that repeat it, and then a verdict for each promise of
docs/promises.md that the runs have tested.

A violation counts against every promise that its rule checks, and a slow call against
Y1 or Y2. The exit code is 0 only if every run ended and no promise was broken.`,
		Example: `  realmfs torture check
  realmfs torture check --rounds blackout,forced-recovery`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if clusters < 1 {
				return errors.New("--clusters must be at least 1")
			}
			for _, name := range rounds {
				if !slices.Contains(faults.Rounds(), name) {
					return fmt.Errorf("there is no round %q, only %s", name, strings.Join(faults.Rounds(), ", "))
				}
			}
			if err = faults.Check(); err == nil && dir == "" {
				dir, err = os.MkdirTemp("", "realmfs-torture")
			}
			if err != nil {
				return err
			}
			if seed == 0 {
				seed = 100 * (1 + rand.Uint64N(1e7))
			}
			runs := slices.DeleteFunc(faults.Plan(dir, seed, cmd.ErrOrStderr()), func(run faults.Config) bool {
				return len(rounds) > 0 && !slices.ContainsFunc(run.Rounds, func(name string) bool { return slices.Contains(rounds, name) })
			})
			cmd.Printf("Commit %s, %s, in %s\n", builtFrom(), count(len(runs), "run"), dir)
			var reports []*history.Report
			for outcome := range faults.RunAll(cmd.Context(), runs, clusters) {
				if printOutcome(cmd, outcome); outcome.Err == nil {
					reports = append(reports, outcome.Report)
				}
				err = errors.Join(err, outcome.Err)
			}
			return errors.Join(printVerdicts(cmd, history.Verdicts(reports)), err, cmd.Context().Err())
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "where to keep the clusters and records (default: a new temporary directory)")
	cmd.Flags().Uint64Var(&seed, "seed", 0, "of the first run; the others follow it (default: a random one)")
	cmd.Flags().IntVar(&clusters, "clusters", max(1, runtime.NumCPU()/coresPerCheck), "how many to run side by side")
	cmd.Flags().StringSliceVar(&rounds, "rounds", nil, "make only the runs that have one of these rounds")
	return cmd
}

func printOutcome(cmd *cobra.Command, outcome faults.Outcome) {
	cmd.Printf("\n--seed %d %s\n", outcome.Config.Seed, strings.Join(outcome.Config.Flags(), " "))
	if outcome.Err != nil {
		cmd.Println("FAILED:", outcome.Err)
		return
	}
	for _, violation := range outcome.Report.Violations {
		cmd.Println(violation)
	}
	summary := outcome.Report.Summary()
	if outcome.CutShort {
		summary += "; it was interrupted"
	}
	if broken := outcome.Report.Broken(); len(broken) > 0 {
		summary += "; it breaks " + strings.Join(broken, " ")
	}
	cmd.Println(summary)
}

func printVerdicts(cmd *cobra.Command, verdicts []history.Verdict) error {
	var broken []string
	cmd.Println()
	for _, v := range verdicts {
		if v.Broken == 0 {
			cmd.Printf("%-4s held in %s\n", v.Promise, count(v.Held, "run"))
			continue
		}
		cmd.Printf("%-4s BROKEN in %d of %s\n", v.Promise, v.Broken, count(v.Held+v.Broken, "run"))
		broken = append(broken, v.Promise)
	}
	cmd.Println("These runs have tested no other promise.")
	if len(broken) > 0 {
		return fmt.Errorf("the runs broke %s", strings.Join(broken, " "))
	}
	return nil
}
