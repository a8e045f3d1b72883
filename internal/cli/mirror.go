package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/cli/monitor"
	"github.com/realmfs/realmfs/internal/process/users"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/snapshot/mirror"
)

// mirrorFlags are those of 'realmfs mirror'.
type mirrorFlags struct {
	daemon daemonFlags
	config mirror.Config
	name   string
	every  time.Duration
}

func newMirror() *cobra.Command {
	var f mirrorFlags
	cmd := &cobra.Command{
		Use:   "mirror SOURCE DESTINATION",
		Short: "Keep copies of a directory's snapshots in a second cluster",
		Long: `Send each snapshot that is taken of the directory SOURCE to DESTINATION, oldest first, as
the changes since the one before. Both are in realmfs mounts. Run it as root, at the
destination's site. It goes on until it is stopped, and resumes after any crash.

It takes no snapshots of SOURCE: give that a schedule. Deleting a snapshot there does
not delete its copy. The newest that both sides have is held on both.

Read the copies in DESTINATION/.snap, and let nobody change DESTINATION itself. If
somebody has, the mirror sends nothing more until you give --overwrite. From the
start of a transfer until its copy is taken, all other changes there are refused.`,
		Example: `  realmfs snapshot schedule add /farm/shows --every 10m
  realmfs mirror /farm/shows /standby/shows --keep 30d`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			f.config.Source, f.config.Destination = args[0], args[1]
			if err := f.run(cmd); err != nil {
				return fmt.Errorf("cannot mirror %s to %s: %w", args[0], args[1], err)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.BoolVar(&f.config.Once, "once", false, "exit when DESTINATION has the newest snapshot, or with 1 at the first failure")
	flags.DurationVar(&f.every, "every", 5*time.Second, "look for new snapshots this often")
	flags.DurationVar(&f.config.Keep, "keep", 0, "delete copies older than this that SOURCE no longer has, unless they are held (default: keep all)")
	flags.BoolVar(&f.config.Overwrite, "overwrite", false, "keep DESTINATION's own changes in a snapshot, and replace them; counts for the first snapshot sent, or with --once for the newest")
	flags.StringVar(&f.name, "name", "", "hold snapshots under this `NAME`, which no other mirror of these directories may have (default: the two paths)")
	registerWorkers(cmd, &f.config.Workers)
	f.daemon.register(cmd)
	return cmd
}

func (f *mirrorFlags) run(cmd *cobra.Command) error {
	if f.every <= 0 || f.config.Keep < 0 {
		return errors.New("--every and --keep must be positive")
	}
	if f.config.Source == "" || f.config.Destination == "" {
		return errors.New("a path is empty")
	}
	for _, path := range []*string{&f.config.Source, &f.config.Destination} {
		absolute, err := workdir.Abs(*path)
		if err != nil {
			return err
		}
		*path = absolute
	}
	// Both directions have one name, so failing back releases the old holds.
	paths := min(f.config.Source, f.config.Destination) + " " + max(f.config.Source, f.config.Destination)
	f.config.Holder, f.config.Progress = users.OfMirror(cmp.Or(f.name, paths)), mirror.NewProgress()
	return f.daemon.run(cmd, monitor.Mirror(f.config.Progress), func(log *slog.Logger) error {
		f.config.Log = log
		m, err := mirror.Open(f.config)
		if err != nil {
			return err
		}
		defer m.Close()
		if f.config.Once {
			return mirrorOnce(cmd, m)
		}
		m.Run(cmd.Context(), f.every)
		return nil
	})
}

func mirrorOnce(cmd *cobra.Command, m *mirror.Mirror) error {
	err := m.CatchUp(cmd.Context())
	newest := m.Progress.Status().Newest
	switch {
	case errors.Is(err, context.Canceled):
		return errInterruptedCopy
	case err != nil:
		return err
	}
	cmd.Printf("%s is up to date. Its newest snapshot is from %s.\n", m.Destination, newest.Format(time.DateTime))
	return nil
}
