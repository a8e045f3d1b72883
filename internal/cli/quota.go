package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
)

// quotaReport is a quota in --json. A limit of 0 is none.
type quotaReport struct {
	Path      string `json:"path"` // From the root of the file system.
	Bytes     uint64 `json:"bytes"`
	Files     uint64 `json:"files"`
	UsedBytes uint64 `json:"used_bytes"`
	UsedFiles uint64 `json:"used_files"`
}

func newQuota() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota",
		Short: "Limit the bytes and files below a directory",
		Long: `Limit the bytes and files below a directory in a mount.

Bytes are the sizes of files, as ls shows them. Files are files, directories and
symbolic links; hard links count once. Snapshots don't count. What would go over a
limit gets "Disk quota exceeded", and nothing that was accepted is lost. Machines
that write at the same time can go a little over. Quotas nest, and df shows them.

Setting and removing take root, on a mount that has an administrator's credential.`,
		Example: "  realmfs quota set shows/heron --bytes 20T\n  realmfs quota list shows",
	}
	asJSON := cmd.PersistentFlags().Bool("json", false, "print JSON")
	cmd.AddCommand(newQuotaSet(asJSON), newQuotaGet(asJSON), newQuotaList(asJSON), newQuotaRemove(asJSON))
	attend(cmd)
	return cmd
}

func newQuotaSet(asJSON *bool) *cobra.Command {
	var bytes byteCount
	var files uint64
	cmd := &cobra.Command{
		Use:   "set PATH",
		Short: "Give a directory a quota, or change it",
		Long: `Give a directory a quota, or change it. A limit that is left out stays as it is,
and 0 lifts one. It returns once all that is there already has been counted.
A limit below that removes nothing; it only stops the directory from growing.`,
		Example: "  realmfs quota set shows/heron --bytes 20T --files 5000000\n  realmfs quota set shows/heron --files 0",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("bytes") && !cmd.Flags().Changed("files") {
				return errors.New("give a limit with --bytes, --files or both")
			}
			quota, err := ownQuota(args[0])
			if cmd.Flags().Changed("bytes") {
				quota.Bytes = uint64(bytes)
			}
			if cmd.Flags().Changed("files") {
				quota.Files = min(files, math.MaxInt64)
			}
			if err == nil && quota.Bytes == 0 && quota.Files == 0 {
				err = errors.New("that leaves no limit; use 'realmfs quota remove'")
			}
			if err == nil {
				err = control.SetQuota(args[0], quota.Bytes, quota.Files)
			}
			if err == nil {
				quota, err = ownQuota(args[0])
			}
			if err != nil {
				return fmt.Errorf("cannot set the quota of %s: %w", args[0], explainQuotaError(err))
			} else if *asJSON {
				return printJSON(cmd, reportQuota(quota))
			}
			return printQuotas(cmd, false, []client.Quota{quota}, "")
		},
	}
	cmd.Flags().Var(&bytes, "bytes", "the most that the files' sizes may add up to, such as 500G")
	cmd.Flags().Uint64Var(&files, "files", 0, "the greatest `NUMBER` of files and directories")
	return cmd
}

func newQuotaGet(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:     "get PATH",
		Short:   "Show the quotas that limit a directory: its own, and those above it",
		Example: "  realmfs quota get shows/heron/sq12",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			quotas, err := control.Quotas(args[0])
			if err != nil {
				return fmt.Errorf("cannot get the quotas of %s: %w", args[0], explainQuotaError(err))
			}
			return printQuotas(cmd, *asJSON, quotas, "No quota limits "+args[0]+".")
		},
	}
}

func newQuotaList(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:     "list PATH",
		Short:   "List the quotas at and below a directory",
		Example: "  realmfs quota list shows --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			quotas, err := control.QuotasBelow(args[0])
			if err != nil {
				return fmt.Errorf("cannot list the quotas in %s: %w", args[0], explainQuotaError(err))
			}
			slices.SortFunc(quotas, func(a, b client.Quota) int { return cmp.Compare(a.Path, b.Path) })
			return printQuotas(cmd, *asJSON, quotas, "There are no quotas in "+args[0]+".")
		},
	}
}

func newQuotaRemove(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:     "remove PATH",
		Short:   "Remove a directory's own quota",
		Example: "  realmfs quota remove shows/heron",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			quota, err := ownQuota(args[0])
			if err == nil {
				err = control.SetQuota(args[0], 0, 0)
			}
			if err != nil {
				return fmt.Errorf("cannot remove the quota of %s: %w", args[0], explainQuotaError(err))
			} else if *asJSON {
				return printJSON(cmd, reportQuota(quota))
			}
			cmd.Println("Removed the quota of", args[0])
			return nil
		},
	}
}

// ownQuota returns one without limits if the directory has none.
func ownQuota(dir string) (client.Quota, error) {
	quotas, err := control.Quotas(dir)
	if err != nil || len(quotas) == 0 {
		return client.Quota{}, err
	}
	info, err := os.Stat(dir)
	if err != nil || info.Sys().(*syscall.Stat_t).Ino != quotas[0].Dir {
		return client.Quota{}, err
	}
	return quotas[0], nil
}

func reportQuota(q client.Quota) quotaReport {
	return quotaReport{q.Path, q.Bytes, q.Files, q.UsedBytes, q.UsedFiles}
}

func printQuotas(cmd *cobra.Command, asJSON bool, quotas []client.Quota, none string) error {
	if asJSON {
		reports := []quotaReport{}
		for _, q := range quotas {
			reports = append(reports, reportQuota(q))
		}
		return printJSON(cmd, reports)
	} else if len(quotas) == 0 {
		cmd.Println(none)
		return nil
	}
	share := func(used, limit uint64, format func(uint64) string) string {
		if limit == 0 {
			return format(used) + "\t-\t-"
		}
		return fmt.Sprintf("%s\t%s\t%.0f%%", format(used), format(limit), math.Floor(100*float64(used)/float64(limit)))
	}
	say, flush := newTable(cmd.OutOrStdout())
	say("DIRECTORY\tSIZE\tLIMIT\tUSE\tFILES\tLIMIT\tUSE")
	for _, q := range quotas {
		say("%s\t%s\t%s", printable(q.Path), share(q.UsedBytes, q.Bytes, formatBytes),
			share(q.UsedFiles, q.Files, func(n uint64) string { return fmt.Sprint(n) }))
	}
	return flush()
}

func explainQuotaError(err error) error {
	switch {
	case errors.Is(err, syscall.EPERM):
		return errors.New("that takes root, on a mount that has an administrator's credential")
	case errors.Is(err, syscall.ENODATA):
		return errors.New("it has none of its own")
	case errors.Is(err, syscall.ENOSPC):
		return fmt.Errorf("the cluster has %d quotas already, which is the most", wire.MaxQuotas)
	case errors.Is(err, syscall.EROFS):
		return errors.New("that path is in .snap, or the mount may only read")
	}
	return err
}
