package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// serverFlags are shared by meta and store.
type serverFlags struct {
	daemonFlags
	data, listen, advertise string
	metas                   []string
	credential              string
	insecure                bool
}

func (f *serverFlags) register(cmd *cobra.Command, metasUsage string) {
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&f.data, "data", "", "keep this node's data in `DIR`")
	flags.StringVar(&f.listen, "listen", "", "accept calls at `[HOST]:PORT`")
	flags.StringVar(&f.advertise, "advertise", "", "the `HOST:PORT` by which others reach this node (default: --listen)")
	flags.StringSliceVar(&f.metas, "metas", nil, metasUsage)
	registerCredential(cmd, &f.credential)
	registerInsecure(cmd, &f.insecure)
	f.daemonFlags.register(cmd)
	cmd.Args = cobra.NoArgs
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := f.check(cmd); err != nil {
			return err
		}
		return f.keepLocksPrivate()
	}
}

func (f *serverFlags) check(cmd *cobra.Command) error {
	if f.data == "" || f.listen == "" || len(f.metas) == 0 {
		return fmt.Errorf("--data, --listen and --metas are all needed (see '%s --help')", cmd.CommandPath())
	}
	f.advertise = cmp.Or(f.advertise, f.listen)
	if err := cmp.Or(checkAddresses("--listen", f.listen), checkAddresses("--advertise", f.advertise), checkAddresses("--metas", f.metas...)); err != nil {
		return err
	}
	if host, port, _ := net.SplitHostPort(f.advertise); host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return fmt.Errorf("other machines cannot reach this node at %q: give its name with --advertise HOST:PORT", f.advertise)
	}
	return checkExposure(f.listen, f.credential != "" || f.insecure, "--credential (see 'realmfs init')")
}

// keepLocksPrivate precedes a node's start. Any user who may read its lock files could lock them, and so keep it from starting.
func (f *serverFlags) keepLocksPrivate() error {
	syscall.Umask(0o077)
	for _, lock := range []string{"LOCK", "index/LOCK"} { // Earlier releases let everybody read them.
		if err := os.Chmod(filepath.Join(f.data, lock), 0o600); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// network refuses a client's credential before anything is written to the disk.
func (f *serverFlags) network() (*transport.Network, error) {
	network, err := transport.Open(f.credential)
	if err != nil {
		return nil, err
	}
	network.OwnUserOnly = !f.insecure
	return network, network.CheckRole(credential.Server)
}

// registerInsecure adds a flag that spares a cluster its credentials, and about a tenth of its CPU (journal/tls.md). It is off by
// default, since whoever reaches a port is then an administrator. Turn it on only on a network where all are trusted.
func registerInsecure(cmd *cobra.Command, insecure *bool) {
	cmd.Flags().BoolVar(insecure, "insecure", false, "serve everybody without TLS, beyond loopback too, for a network on which all are trusted")
}

// checkExposure refuses an address that other machines can reach, unless it is allowed.
// It looks up no name, since the answer may change.
func checkExposure(listen string, allowed bool, remedy string) error {
	host, _, _ := net.SplitHostPort(listen)
	if allowed || host == "localhost" || net.ParseIP(host).IsLoopback() {
		return nil
	}
	return fmt.Errorf("other machines can reach %s, and nothing would be encrypted: give %s, or --insecure if you trust the whole network", listen, remedy)
}
