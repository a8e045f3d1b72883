package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/console"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// webFlags say how browsers reach the console.
type webFlags struct {
	listen, urlFile  string
	certificate, key string
	insecure         bool
}

func newConsole() *cobra.Command {
	var logs logFlags
	var target targetFlags
	var web webFlags
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Serve the web console",
		Long: `Serve the web console, until Ctrl-C: the shots with their verdicts and snapshots,
their frames as pictures, diff, hold and rollback, and the cluster's health. 'realmfs up'
starts one by itself. Pictures need OpenImageIO's oiiotool.

The address that it prints ends in a token, which gives the rights of the console's
--credential, or without TLS, all. Beyond loopback it needs HTTPS, with a certificate
that your browsers trust, or else --insecure.

With --url-file it keeps its port and its token when it starts again; delete the file
for a new token. A console with a credential keeps its token only if it serves HTTPS.`,
		Example: `  realmfs console --metas meta1:7100
  realmfs console --metas meta1:7100 --listen :8443 --https-cert web.crt --https-key web.key \
      --credential console.pem --url-file /run/realmfs/console.url`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := target.local()
			if err != nil {
				return err
			}
			if cluster != nil {
				target.credential = cluster.Credential()
			}
			network, err := transport.Open(target.credential)
			if err != nil {
				return err
			}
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
			return web.serve(cmd, config, target.credential != "")
		},
	}
	target.register(cmd)
	cmd.Flags().StringVar(&web.listen, "listen", "127.0.0.1:0", "serve at this `HOST:PORT`; port 0 picks a free one")
	cmd.Flags().StringVar(&web.certificate, "https-cert", "", "serve HTTPS, with the certificate in this PEM `FILE`")
	cmd.Flags().StringVar(&web.key, "https-key", "", "the PEM `FILE` with that certificate's key")
	cmd.MarkFlagsRequiredTogether("https-cert", "https-key")
	registerInsecure(cmd, &web.insecure)
	cmd.Flags().StringVar(&web.urlFile, "url-file", "", "write the address to this `FILE`, which only you can read, and don't print it")
	logs.register(cmd)
	return cmd
}

func (f *webFlags) serve(cmd *cobra.Command, config console.Config, hasCredential bool) error {
	if err := cmp.Or(checkAddresses("--listen", f.listen), checkExposure(f.listen, f.certificate != "" || f.insecure, "--https-cert and --https-key")); err != nil {
		return err
	}
	// Without HTTPS, whoever takes the port while the console is down gets the token from an open page.
	// That gains them nothing only if the cluster is open to them anyway.
	port, token := earlierAddress(f.urlFile)
	if f.certificate != "" || !hasCredential {
		config.Token = cmp.Or(token, config.Token)
	}
	listener, err := listenAgain(f.listen, port)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	scheme, address := "http", listener.Addr().String()
	if f.certificate != "" {
		pair, err := tls.LoadX509KeyPair(f.certificate, f.key)
		if err != nil {
			return fmt.Errorf("--https-cert and --https-key: %w", err)
		}
		scheme, listener = "https", tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{pair}})
		// A browser takes the certificate only under a name that is in it.
		if names := pair.Leaf.DNSNames; len(names) > 0 && !strings.HasPrefix(names[0], "*") {
			_, port, _ := net.SplitHostPort(address)
			address = net.JoinHostPort(names[0], port)
		}
	}
	url := fmt.Sprintf("%s://%s/#token=%s", scheme, address, config.Token)
	if f.urlFile == "" {
		cmd.Println("The web console is at", url)
	} else if err := writeSecret(f.urlFile, url+"\n"); err != nil {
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
