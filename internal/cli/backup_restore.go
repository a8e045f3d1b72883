package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/realmfs/realmfs/internal/backup"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/store"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

const fromUsage = "the `PATH` of one backup, or of a directory of them to take the newest"

// restoreFlags name either a cluster on this machine, or one meta node of any other.
type restoreFlags struct {
	dir                         string
	data, advertise, credential string
	from                        string
	yes, acceptMissing, asJSON  bool
}

func newBackupRestore() *cobra.Command {
	var f restoreFlags
	cmd := &cobra.Command{
		Use:   "restore --from PATH",
		Short: "Rebuild the meta nodes from a backup",
		Long: `Rebuild the meta nodes from a backup. The tree and every snapshot come back as they were
when it was made, and all later changes are lost.

With --dir it restores a whole cluster on this machine, which the next 'realmfs up' serves.
On separate machines, stop every meta node, run it on each with that node's --data and
--advertise, and then start them. Leave the stores running. Mounts need no restart.

A backup that is damaged, incomplete, of another cluster or released is refused before
anything changes. Metadata that a node still has is moved aside. A restore that was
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
	flags.BoolVar(&f.acceptMissing, "accept-missing-data", false, "restore a backup that has been released; files whose data is gone give EIO")
	flags.BoolVar(&f.yes, "yes", false, "do not ask")
	flags.BoolVar(&f.asJSON, "json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("dir", "data")
	cmd.MarkFlagsRequiredTogether("data", "advertise")
	return cmd
}

func (f *restoreFlags) restore(cmd *cobra.Command) error {
	b, err := openBackup(cmd, f.from)
	if err != nil {
		return err
	}
	find, next := f.findLocal, "Now run 'realmfs up'"
	if f.data != "" {
		find, next = f.findNode, "Start the meta nodes once all are restored"
	}
	nodes, notes, err := find(cmd.Context(), b)
	if err != nil {
		return err
	}
	confirmed, err := b.Check(nodes, notes)
	switch {
	case errors.Is(err, backup.ErrReleased) && f.acceptMissing:
		cmd.PrintErrf("Warning: %v. 'realmfs fsck' will list the files concerned.\n", err)
	case errors.Is(err, backup.ErrReleased):
		return fmt.Errorf("%w. Restore a newer one; if there is none, give --accept-missing-data", err)
	case err != nil:
		return err
	case confirmed == 0 && f.data == "":
		return fmt.Errorf("no store in %s has data of the backup's cluster, and a backup holds no file data itself", f.dir)
	case confirmed == 0:
		cmd.PrintErrln("Warning: no store answers, so it is not known whether they still keep this backup's data. 'realmfs status' will tell.")
	}
	question := fmt.Sprintf("Every change since %s will be lost. Restore %s?", timeOfBackup(b), b.Path)
	if !f.yes && !confirm(cmd, question) {
		return errNotConfirmed
	}
	aside, err := b.Restore(cmd.Context(), nodes)
	for _, path := range aside {
		cmd.PrintErrf("Moved the metadata that was there to %s; remove it when all is well.\n", path)
	}
	if err != nil {
		return err
	}
	if f.asJSON {
		return printJSON(cmd, describeBackup(b))
	}
	cmd.Printf("Restored %s to %s. %s.\n", count(len(nodes), "meta node"), timeOfBackup(b), next)
	cmd.Println("The stores free no space until you have checked the result and run 'realmfs accept-recovery'.")
	return nil
}

// findLocal reads the stores' notes from their directories, since they need not be running.
func (f *restoreFlags) findLocal(_ context.Context, b *backup.Backup) (nodes []backup.Node, _ backup.Notes, _ error) {
	cluster, err := local.OpenPrivate(f.dir)
	if err != nil {
		return nil, nil, err
	}
	for _, node := range cluster.Nodes(local.Meta) {
		if pid, _ := cluster.Process(node); pid != 0 {
			return nil, nil, fmt.Errorf("%s is running, and a restore replaces all metadata: first run 'realmfs down --dir %s'", node, quote(cluster.Dir))
		}
		if slices.Contains(b.Manifest.Roster.Metas, cluster.Address(node)) { // Others had been removed from the cluster.
			nodes = append(nodes, backup.Node{Address: cluster.Address(node), Files: vfs.Default, Dir: cluster.DataDir(node)})
		}
	}
	if len(nodes) == 0 {
		return nil, nil, fmt.Errorf("the backup in %s is of another cluster, whose meta nodes are %v", b.Path, b.Manifest.Roster.Metas)
	}
	notes := backup.Notes{}
	for _, node := range cluster.Nodes(local.Store) {
		if note, err := store.ReadNote(vfs.Default, cluster.DataDir(node)); err == nil { // A store that cannot be read has no say.
			notes[node.String()] = note
		}
	}
	return nodes, notes, nil
}

func (f *restoreFlags) findNode(ctx context.Context, b *backup.Backup) ([]backup.Node, backup.Notes, error) {
	network, err := transport.Open(f.credential)
	if err != nil {
		return nil, nil, err
	}
	defer network.Close()
	if err := checkMetasStopped(ctx, b.Manifest.Roster.Metas); err != nil {
		return nil, nil, err
	}
	return []backup.Node{{Address: f.advertise, Files: vfs.Default, Dir: f.data}}, b.AskStores(ctx, network), nil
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
	cancelNotice(cmd)
	return backup.Open(vfs.Default, from)
}

func timeOfBackup(b *backup.Backup) string {
	return time.Unix(0, b.Manifest.Backup.Time).UTC().Format(time.RFC3339)
}

func describeBackup(b *backup.Backup) map[string]any {
	return map[string]any{"number": b.Manifest.Backup.Position, "time": timeOfBackup(b), "path": b.Path, "metas": b.Manifest.Roster.Metas}
}
