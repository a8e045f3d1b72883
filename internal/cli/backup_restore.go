package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

const fromUsage = "the `PATH` of one backup, or of a directory of them to take the newest"

// backupRestoreFlags name either a cluster on this machine, or one meta node of any other.
type backupRestoreFlags struct {
	dir                         string
	data, advertise, credential string
	from                        string
	stores                      []string
	yes, asJSON                 bool
	backup.Restore
}

func newBackupRestore() *cobra.Command {
	var f backupRestoreFlags
	cmd := &cobra.Command{
		Use:   "restore --from PATH",
		Short: "Rebuild the meta nodes from a backup",
		Long: `Rebuild the meta nodes from a backup. The tree and every snapshot come back as they were
when it was made, and all later changes are lost.

With --dir it restores a whole cluster on this machine, which the next 'realmfs up' serves.
On separate machines, stop every meta node, run it on each with that node's --data and
--advertise, and then start them. Leave the stores running: they say which credentials
have been revoked since. Mounts need no restart.

A backup that is damaged, incomplete, expired or of another cluster is refused before
anything changes, and so is a node that still has metadata. A restore that was
interrupted can be repeated. Afterwards the stores delete nothing until
'realmfs accept-recovery', in case something better than the backup turns up.`,
		Example: `  realmfs backup restore --from /var/backups/realmfs
  realmfs backup restore --from /mnt/vault/realmfs --data /var/lib/realmfs/meta \
      --advertise meta1:7100 --credential /etc/realmfs/server.pem`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.restore(cmd) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.from, "from", "", fromUsage)
	flags.StringVar(&f.dir, "dir", defaultDir(), "the `DIR` of a cluster on this machine")
	flags.StringVar(&f.data, "data", "", "restore only the meta node with this data `DIR`")
	flags.StringVar(&f.advertise, "advertise", "", "with --data: that node's `HOST:PORT`, as the backup knows it")
	flags.StringVar(&f.credential, "credential", os.Getenv(credentialVariable), "with --data: "+credentialUsage)
	flags.StringSliceVar(&f.stores, "stores", nil, "with --data: `HOST:PORT,...` of all the stores, if they have changed since the backup")
	flags.BoolVar(&f.SetAside, "set-aside", false, "restore a node that still has metadata, which is moved aside")
	flags.BoolVar(&f.AcceptMissingData, "accept-missing-data", false, "restore a backup that has expired; files whose data is gone give EIO")
	flags.BoolVar(&f.yes, "yes", false, "do not ask")
	flags.BoolVar(&f.asJSON, "json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("dir", "data")
	cmd.MarkFlagsMutuallyExclusive("dir", "stores")
	cmd.MarkFlagsRequiredTogether("data", "advertise")
	return cmd
}

func (f *backupRestoreFlags) restore(cmd *cobra.Command) (err error) {
	if f.Backup, err = openBackup(cmd, f.from); err != nil {
		return err
	}
	find, next := f.findLocal, fmt.Sprintf("Now run 'realmfs up --dir %s'", quote(f.dir))
	if cmd.Flags().Changed("data") {
		find, next = f.findNode, "Start the meta nodes once all are restored"
	}
	if err := find(cmd.Context()); err != nil {
		return err
	}
	if err := f.Check(); err != nil {
		return f.advise(err)
	}
	question := fmt.Sprintf("Every change since %s will be lost. Restore %s?", timeOfBackup(f.Backup), printable(f.Path))
	if !f.yes && !confirm(cmd, question) {
		return errNotConfirmed
	}
	syscall.Umask(0o077)
	aside, err := f.Run(cmd.Context())
	for _, path := range aside {
		cmd.PrintErrf("Moved what was there to %s; remove it when all is well.\n", printable(path))
	}
	if err != nil {
		return err
	}
	if f.asJSON {
		return printJSON(cmd, describeBackup(f.Backup))
	}
	cmd.Printf("Restored %s to %s. %s.\n", count(len(f.Nodes), "meta node"), timeOfBackup(f.Backup), next)
	cmd.Println("The stores free no space until you have checked the result and run 'realmfs accept-recovery'.")
	return nil
}

// advise adds to a refusal what can be done about it.
func (f *backupRestoreFlags) advise(err error) error {
	switch {
	case errors.Is(err, backup.ErrExpired):
		return fmt.Errorf("%w. Name another backup in --from, newer or older; only if all have expired, give --accept-missing-data", err)
	case errors.Is(err, backup.ErrNotEmpty):
		return fmt.Errorf("%w. If every crew has some node left, 'realmfs force-recovery' loses less; otherwise give --set-aside", err)
	case errors.Is(err, backup.ErrFewStores) && f.data != "":
		return fmt.Errorf("%w. Start them and check --credential; if they have been replaced, give --stores", err)
	}
	return err
}

// findLocal reads the stores' notes from their directories, since they need not be running.
func (f *backupRestoreFlags) findLocal(context.Context) error {
	cluster, err := local.OpenPrivate(f.dir)
	if err != nil {
		return err
	}
	for _, node := range cluster.Nodes(local.Meta) {
		if pid, _ := cluster.Process(node); pid != 0 {
			return fmt.Errorf("%s is running, and a restore replaces all metadata: first run 'realmfs down --dir %s'", node, quote(cluster.Dir))
		}
		if slices.Contains(f.Manifest.Roster.Metas, cluster.Address(node)) { // Others had been removed, or were added later.
			f.Nodes = append(f.Nodes, backup.Node{Address: cluster.Address(node), Files: vfs.Default, Dir: cluster.DataDir(node)})
		}
	}
	if len(f.Nodes) == 0 {
		return fmt.Errorf("cannot restore %s: %w, whose meta nodes are %v", f.Path, backup.ErrForeign, f.Manifest.Roster.Metas)
	}
	f.Notes = backup.Notes{}
	for _, node := range cluster.Nodes(local.Store) {
		note, err := store.ReadNote(vfs.Default, cluster.DataDir(node))
		switch {
		case err == nil && note.Cluster != 0:
			f.Notes[node.String()] = note
		case slices.Contains(f.Manifest.Stores, cluster.Address(node)): // Others had been removed.
			f.Notes[node.String()] = nil
		}
	}
	return nil
}

func (f *backupRestoreFlags) findNode(ctx context.Context) error {
	if f.data == "" {
		return errors.New("--data needs a directory")
	}
	if err := errors.Join(checkAddresses("--advertise", f.advertise), checkAddresses("--stores", f.stores...)); err != nil {
		return err
	}
	network, err := transport.Open(f.credential)
	if err != nil {
		return err
	}
	defer network.Close()
	if err := checkMetasStopped(ctx, f.Manifest.Roster.Metas); err != nil {
		return err
	}
	if len(f.stores) == 0 {
		f.stores = f.Manifest.Stores
	}
	f.Nodes = []backup.Node{{Address: f.advertise, Files: vfs.Default, Dir: f.data}}
	f.Notes = backup.AskStores(ctx, network, f.stores)
	return nil
}

// checkMetasStopped only connects, so that a wrong credential cannot hide a running node.
func checkMetasStopped(ctx context.Context, metas []string) error {
	var dials errgroup.Group
	for _, address := range metas {
		dials.Go(func() error {
			conn, _ := (&net.Dialer{Timeout: 3 * time.Second}).DialContext(ctx, "tcp", address)
			if conn == nil {
				return nil
			}
			defer conn.Close()
			return fmt.Errorf("the meta node at %s is running: stop every meta node, restore them all, and only then start them", address)
		})
	}
	return errors.Join(dials.Wait(), ctx.Err())
}

func openBackup(cmd *cobra.Command, from string) (*backup.Backup, error) {
	if from == "" {
		return nil, fmt.Errorf("--from is needed (see '%s --help')", cmd.CommandPath())
	}
	return backup.Open(vfs.Default, from)
}

func timeOfBackup(b *backup.Backup) string {
	return time.Unix(0, b.Manifest.Backup.Time).UTC().Format(time.RFC3339)
}

func describeBackup(b *backup.Backup) map[string]any {
	return map[string]any{"number": b.Manifest.Backup.Position, "time": timeOfBackup(b), "path": b.Path, "metas": b.Manifest.Roster.Metas}
}
