package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta"
	"github.com/realmfs/realmfs/internal/store/engine"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// builtFrom names the commit, which "go build" records and "go run" does not.
func builtFrom() string {
	commit, changed := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value[:min(10, len(setting.Value))]
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				changed = " with changes"
			}
		}
	}
	return commit + changed
}

func newVersion() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Show the release, and the formats that it knows",
		Long: `Show the release, and the formats that it knows.

A release can replace one with the same level, or with the level before, one node at
a time: see 'realmfs upgrade'. A node refuses a disk or a cluster of a later level.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if asJSON {
				return printJSON(cmd, map[string]any{
					"version": level.Release(), "go": runtime.Version(), "level": level.Highest,
					"wire_format": transport.Version, "meta_format": meta.Format, "store_format": engine.Format,
				})
			}
			cmd.Printf("realmfs %s, built with %s for %s\n", level.Release(), runtime.Version(), runtime.GOARCH)
			cmd.Printf("formats: wire %d, meta disk %d, store disk %d, level %d\n", transport.Version, meta.Format, engine.Format, level.Highest)
			return nil
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
