package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/cli/fstab"
)

func newMountHelper() *cobra.Command {
	var options string
	var fake, sloppy bool
	cmd := &cobra.Command{
		Use:   fstab.Helper + " HOST:PORT,... MOUNTPOINT",
		Short: "Mount realmfs for mount(8) and /etc/fstab",
		Long: `Start 'realmfs mount' in the background, for mount(8) and /etc/fstab.

If no server answers within a second it mounts all the same, and calls wait until one
does. It logs to a file in ` + fstab.Logs + `, or to log=FILE. These options become
the flags of the same names (see 'realmfs mount --help'):
  ` + strings.Join(fstab.FlagOptions, " ") + `
These go to the kernel:
  ` + strings.Join(fstab.KernelOptions, " "),
		Example: `  mount -t realmfs meta1:7100,meta2:7100 /farm -o credential=/etc/realmfs/render.pem
  meta1:7100,meta2:7100  /farm  realmfs  _netdev,nofail,x-systemd.before=remote-fs.target,credential=/etc/realmfs/render.pem  0 0`,
		Args:          cobra.ExactArgs(2),
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := checkAddresses("the source must be the meta nodes", splitList(args[0])...); err != nil {
				return err
			}
			job, err := fstab.Plan(args[0], args[1], options, sloppy)
			if err != nil || fake {
				return err
			}
			return job.Start(cmd.Context(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.StringVarP(&options, "options", "o", "", "the `OPTION,...` of the mount")
	flags.BoolVarP(&fake, "fake", "f", false, "only check the options")
	flags.BoolVarP(&sloppy, "sloppy", "s", false, "pass over unknown options")
	flags.BoolP("no-mtab", "n", false, "ignored")
	flags.BoolP("verbose", "v", false, "ignored")
	return cmd
}
