package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
)

// safeToStop is 'realmfs status --safe-to-stop'.
func safeToStop(cmd *cobra.Command, target *targetFlags, names []string, wait time.Duration, asJSON bool) error {
	if len(names) == 0 {
		return errors.New("--safe-to-stop needs a meta, a store or a failure domain")
	}
	report, err := target.statusUntil(cmd.Context(), wait, func(report *admin.Report) bool { return report.SafeToStop(names).Safe })
	if err != nil {
		return err
	}
	verdict := report.SafeToStop(names)
	if asJSON {
		err = printJSON(cmd, verdict)
	} else if verdict.Safe {
		cmd.Printf("Safe to stop: %s.\n", admin.Abridge(verdict.Nodes))
	}
	if !verdict.Safe {
		return errors.New("not safe to stop:\n  - " + strings.Join(verdict.Reasons, "\n  - "))
	}
	return err
}
