package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/console"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

func newConsole() *cobra.Command {
	var logs logFlags
	var target targetFlags
	var listen, urlFile string
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve the web console",
		Long: `Serve the web console, until Ctrl-C: the shots and their snapshots on a timeline,
their frames, diff, hold and rollback, and the cluster's health. 'realmfs up' starts
one by itself.

The address that it prints ends in a token, which is new with each start and gives
an administrator's rights. It speaks plain HTTP, so reach it from another machine
through an SSH tunnel or a proxy with TLS.`,
		Example: `  realmfs console --metas meta1:7400
  realmfs console --metas meta1:7400 --listen 127.0.0.1:8080 --url-file /run/realmfs/console.url`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := target.local()
			if err != nil {
				return err
			}
			network := transport.New()
			defer network.Close()
			config := console.Config{Network: network, Metas: target.metas, Token: rand.Text(), UID: uint32(os.Getuid())}
			config.Status = func(ctx context.Context) (*admin.Report, error) {
				return admin.Status(ctx, network, admin.Target{Metas: target.metas})
			}
			if cluster != nil {
				config.Metas, config.Status = cluster.MetaAddresses(), cluster.Status
			}
			if config.Log, err = logs.logger(cmd.ErrOrStderr()); err != nil {
				return err
			}
			return serveConsole(cmd, listen, urlFile, config)
		},
	}
	target.register(cmd)
	cmd.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "serve at this `HOST:PORT`; port 0 picks a free one")
	cmd.Flags().StringVar(&urlFile, "url-file", "", "write the address to this `FILE`, which only you can read, and don't print it")
	logs.register(cmd)
	return cmd
}

func serveConsole(cmd *cobra.Command, listen, urlFile string, config console.Config) error {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	url := fmt.Sprintf("http://%s/#token=%s", listener.Addr(), config.Token)
	if urlFile == "" {
		cmd.Println("The web console is at", url)
	} else if err := writeSecret(urlFile, url+"\n"); err != nil {
		return fmt.Errorf("--url-file: %w", err)
	}
	config.Log.Info("serving the console", "address", listener.Addr())
	return console.Serve(cmd.Context(), listener, config)
}

// writeSecret makes a new file, since an old one may be open to others.
func writeSecret(path, text string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file", path)
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}
