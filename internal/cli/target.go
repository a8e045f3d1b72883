package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// targetFlags say which cluster an administrator's command is for.
type targetFlags struct {
	dir        string
	metas      []string
	credential string // For metas. The cluster in dir has its own.
}

func (f *targetFlags) register(cmd *cobra.Command) {
	cmd.PersistentFlags().StringVar(&f.dir, "dir", defaultDir(), "the `DIR` of a cluster on this machine")
	cmd.PersistentFlags().StringSliceVar(&f.metas, "metas", nil, "`HOST:PORT,...` of some meta nodes of any other cluster")
	cmd.PersistentFlags().StringVar(&f.credential, "credential", os.Getenv(credentialVariable), "with --metas: "+credentialUsage)
	cmd.MarkFlagsMutuallyExclusive("dir", "metas")
	cmd.MarkFlagsMutuallyExclusive("dir", "credential")
}

// local returns the cluster in --dir, or nil if --metas was given.
func (f *targetFlags) local() (*local.Cluster, error) {
	if len(f.metas) > 0 {
		return nil, checkAddresses("--metas", f.metas...)
	}
	cluster, err := local.Open(f.dir)
	if errors.Is(err, local.ErrNoCluster) {
		err = fmt.Errorf("%w: start one with 'realmfs up', or name another with --dir or --metas", err)
	}
	return cluster, err
}

// run calls do with a way to the cluster.
func (f *targetFlags) run(do func(network wire.Network, metas []string) error) error {
	cluster, err := f.local()
	if err != nil {
		return err
	}
	metas, credential := f.metas, f.credential
	if cluster != nil {
		metas, credential = cluster.MetaAddresses(), cluster.Credential()
	}
	network, err := transport.Open(credential)
	if err != nil {
		return err
	}
	defer network.Close()
	return do(network, metas)
}

func checkAddresses(flag string, addresses ...string) error {
	for _, address := range addresses {
		if err := transport.CheckAddress(address); err != nil {
			return fmt.Errorf("%s: %w", flag, err)
		}
	}
	return nil
}
