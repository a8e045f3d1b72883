package cli

import (
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

// syncAction is an element of what sync --dry-run prints with --json.
type syncAction struct {
	Action copier.Action `json:"action"`
	Path   string        `json:"path"`
}

func previewSync(cmd *cobra.Command, source, destination string, options copier.Options, asJSON bool) error {
	var mu sync.Mutex
	options.Report = func(problem copier.Problem) {
		mu.Lock()
		defer mu.Unlock()
		if problem.Lost == "" {
			cmd.PrintErrf("would not be copied: %s: %v\n", printable(problem.Path), problem.Err)
		} else {
			cmd.PrintErrf("would not be kept: %s: %s: %v\n", printable(problem.Path), printable(problem.Lost), problem.Err)
		}
	}
	run, err := send.Open(source, destination, options)
	if err != nil {
		return fmt.Errorf("cannot sync %s to %s: %w", source, destination, err)
	}
	defer run.Close()
	actions, tally := []syncAction{}, map[copier.Action]int{}
	err = run.Preview(cmd.Context(), func(action copier.Action, path string) {
		tally[action]++
		if asJSON {
			actions = append(actions, syncAction{action, path})
		} else {
			cmd.Printf("%-8s %s\n", action, printable(path))
		}
	})
	switch {
	case err != nil:
		return fmt.Errorf("cannot sync %s to %s: %w", source, destination, err)
	case asJSON:
		err = printJSON(cmd, actions)
	default:
		cmd.Printf("%d to add, %d to replace, %d to change, %d to remove, each with all below it. Nothing was done.\n",
			tally[copier.Add], tally[copier.Replace], tally[copier.Change], tally[copier.Remove])
	}
	if failed := run.Counts().Failed; failed > 0 {
		return fmt.Errorf("%s could not be copied", count(int(failed), "name"))
	}
	return err
}
