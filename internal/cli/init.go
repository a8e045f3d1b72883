package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/credential"
)

func newInit() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "init DIR",
		Short: "Make a new cluster's authority, and its first credentials",
		Long: `Make the authority that signs a cluster's credentials, and the first two of those:
an administrator's, and one for the servers. It needs no running cluster.

Whoever has the authority's file can do anything, and no node needs it. Keep DIR on an
administrator's machine, and keep a copy. Give each cluster an authority of its own.`,
		Example: `  realmfs init ~/realmfs-keys
  scp -p ~/realmfs-keys/server.pem meta1:/etc/realmfs/`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := credential.Init(args[0]); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%w; a new authority needs a new directory", err)
			} else if err != nil {
				return err
			}
			authority := filepath.Join(args[0], credential.AuthorityFile)
			administrator, server := filepath.Join(args[0], credential.AdministratorFile), filepath.Join(args[0], credential.ServerFile)
			if asJSON {
				return printJSON(cmd, map[string]string{"authority": authority, "administrator": administrator, "server": server})
			}
			cmd.Printf("%s is the cluster's authority. Copy it to no node.\n", authority)
			cmd.Printf("%s is for --credential on 'realmfs meta' and 'realmfs store'.\n", server)
			cmd.Printf("%s is for --credential on your own commands.\n\n", administrator)
			cmd.Printf("For a render node:\n  %s credential issue node17 --role render --authority %s\n", invocation(), quote(authority))
			return nil
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
