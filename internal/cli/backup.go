package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/wire"
)

func newBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup",
		Short: "Back up the metadata, and restore it after every meta node's disk is lost",
		Long: `The stores hold file data but know nothing of files, so a cluster that loses its
metadata loses everything. A backup is a copy of the metadata at one moment. It does not
copy the stores' data: they keep all that the backup names until it expires.`,
	}
	cmd.AddCommand(newBackupCreate(), newBackupList(), newBackupVerify(), newBackupExpire(), newBackupRestore())
	return cmd
}

func newBackupCreate() *cobra.Command {
	var target targetFlags
	var asJSON bool
	options := backup.Options{Files: vfs.Default}
	cmd := &cobra.Command{
		Use:   "create --to PATH",
		Short: "Write the metadata, as of one moment, to a directory",
		Long: `Write the metadata, as of one moment, to a new directory in PATH. Saves go on meanwhile.
PATH should be on another machine than the meta nodes, and cannot be in a realmfs mount.

Until the backup expires, the stores keep the data of every file and snapshot that
it names, even of those that are overwritten or deleted. 'realmfs status' shows that space.
Once the new backup is complete, all but the newest --keep expire, wherever they
were written, and those in PATH are removed. A backup that fails expires none.

It takes an administrator's credential. The backup holds every file's name and the
cluster's secret, so only its owner can read it.`,
		Example: `  realmfs backup create --to /var/backups/realmfs
  realmfs backup create --metas meta1:7100 --to /mnt/vault/realmfs --keep 4`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if options.To == "" || options.Keep < 1 || options.Keep > backup.MaxKeep {
				return fmt.Errorf("--to is needed, and --keep must be from 1 to %d (see '%s --help')", backup.MaxKeep, cmd.CommandPath())
			}
			if options.To, err = filepath.Abs(options.To); err != nil {
				return err
			}
			if isInMount(options.To) {
				return fmt.Errorf("%s is in a realmfs mount, where a backup could be lost with the metadata: give a directory on another disk", printable(options.To))
			}
			if host, err := os.Hostname(); err == nil {
				options.Label = host + ":" + options.To
			}
			syscall.Umask(0o077) // The files stay private even if they are moved out of their directory.
			return target.run(func(network wire.Network, metas []string) error {
				create := backup.Create
				if options.Keep == 1 {
					create = backup.CreateAlone
				}
				report, err := create(cmd.Context(), network, metas, options)
				if err != nil {
					return err
				}
				if asJSON {
					return printJSON(cmd, report)
				}
				cmd.Printf("Wrote backup %d, of %s, to %s\n", report.Number, formatBytes(report.Bytes), printable(report.Path))
				for _, number := range report.Expired {
					cmd.Printf("Expired backup %d, which can no longer be restored.\n", number)
				}
				return nil
			})
		},
	}
	target.register(cmd)
	cmd.Flags().StringVar(&options.To, "to", "", "put the backup in the directory `PATH`")
	cmd.Flags().IntVar(&options.Keep, "keep", 2, "how many backups stay restorable, this one included")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// isInMount reports whether an absolute path, which need not exist yet, leads into a realmfs mount.
func isInMount(path string) bool {
	_, err := control.Counters(path)
	if errors.Is(err, fs.ErrNotExist) && path != "/" {
		return isInMount(filepath.Dir(path))
	}
	return err == nil
}

func newBackupList() *cobra.Command {
	var target targetFlags
	var asJSON bool
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the backups that can be restored, and the space that they hold",
		Example: `  realmfs backup list --metas meta1:7100`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := target.status(cmd.Context(), 0)
			if err != nil {
				return err
			}
			if report.Snapshots == nil {
				return errors.New("the timeline does not answer; 'realmfs status' says why")
			}
			if asJSON {
				return printJSON(cmd, map[string]any{"backups": report.Backups, "backup_bytes": report.BackupBytes})
			}
			say, flush := newTable(cmd.OutOrStdout())
			say("NUMBER\tTIME\tSTATE\tDESTINATION")
			for _, kept := range report.Backups {
				state := "being written"
				if kept.Complete {
					state = "complete"
				}
				say("%d\t%s\t%s\t%s", kept.Number, kept.Time.Format(time.RFC3339), state, harmless(kept.Destination))
			}
			say("\nThe stores keep %s only for these, all copies counted.", formatBytes(report.BackupBytes))
			return flush()
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newBackupVerify() *cobra.Command {
	var from string
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "verify --from PATH",
		Short: "Read a backup through, and check every byte",
		Long: `Read the newest backup in PATH through, and check every byte. It needs no cluster.
'realmfs backup list' says whether the stores still keep the backup's file data.`,
		Example: `  realmfs backup verify --from /var/backups/realmfs`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b, err := openBackup(cmd, from)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(cmd, describeBackup(b))
			}
			cmd.Printf("Backup %d of %s is sound: %s\nIts meta nodes are %v.\n",
				b.Manifest.Backup.Position, timeOfBackup(b), printable(b.Path), b.Manifest.Roster.Metas)
			return nil
		},
	}
	cmd.Flags().StringVar(&from, "from", "", fromUsage)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newBackupExpire() *cobra.Command {
	var target targetFlags
	var yes, asJSON bool
	cmd := &cobra.Command{
		Use:   "expire NUMBER",
		Short: "Give a backup up, and free the space that it holds",
		Long: `Let the stores delete the file data that only this backup needs. It can then no longer
be restored. Making a new backup frees the same space, and leaves the cluster protected.`,
		Example: `  realmfs backup expire 1234`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			number, err := strconv.ParseUint(strings.TrimSpace(args[0]), 10, 64)
			if err != nil {
				return fmt.Errorf("%q is not a backup's number; 'realmfs backup list' shows them", args[0])
			}
			if !yes && !confirm(cmd, fmt.Sprintf("Backup %d could then no longer be restored. Expire it?", number)) {
				return errNotConfirmed
			}
			err = target.run(func(network wire.Network, metas []string) error {
				return backup.Expire(cmd.Context(), network, metas, number)
			})
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(cmd, map[string]uint64{"expired": number})
			}
			cmd.Printf("Expired backup %d.\n", number)
			return nil
		},
	}
	target.register(cmd)
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

var errNotConfirmed = errors.New("nothing was changed; --yes goes ahead without asking")

// describeLastBackup is for a line of 'realmfs status'.
func describeLastBackup(r *admin.Report) string {
	switch {
	case r.Snapshots == nil:
		return "unknown"
	case r.LastBackup == nil:
		return "none; see 'realmfs backup'"
	}
	return fmt.Sprintf("%s, %v ago; the stores keep %s only for backups",
		r.LastBackup.Time.Format(time.RFC3339), time.Since(r.LastBackup.Time).Round(time.Second), formatBytes(r.BackupBytes))
}
