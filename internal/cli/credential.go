package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/meta/backup"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	credentialVariable = "REALMFS_CREDENTIAL"
	credentialUsage    = "use TLS, with the credential in this `FILE` (also $" + credentialVariable + ")"
	// resolveLimit is how long a cluster gets to say which directories some paths name.
	resolveLimit = 15 * time.Second
)

// registerCredential adds the flag that turns TLS on, by which servers know who calls them. It is off by default, since it needs
// an authority. Turn it on for any cluster of several machines or users. It costs about a tenth more CPU (journal/tls.md).
func registerCredential(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "credential", os.Getenv(credentialVariable), credentialUsage)
}

type credentialFlags struct {
	target    targetFlags
	authority string
	json      bool
}

// credentialReport is a credential as the commands print it.
type credentialReport struct {
	Name     string          `json:"name"`
	Serial   string          `json:"serial"`
	Role     credential.Role `json:"role"`
	Subtrees []string        `json:"subtrees"`
	ReadOnly bool            `json:"read_only"`
	Expires  time.Time       `json:"expires,omitzero"`
	State    string          `json:"state"` // valid, expired or revoked.
	File     string          `json:"file,omitempty"`
}

func describeGrant(grant credential.Grant, revoked bool) credentialReport {
	report := credentialReport{
		Name: grant.Name, Serial: credential.FormatSerial(grant.Serial), Role: grant.Role,
		Subtrees: append([]string{}, grant.Paths...), ReadOnly: grant.ReadOnly, Expires: grant.Expires, State: "valid",
	}
	if revoked {
		report.State = "revoked"
	} else if grant.HasExpired(time.Now()) {
		report.State = "expired"
	}
	return report
}

func newCredential() *cobra.Command {
	var flags credentialFlags
	cmd := &cobra.Command{
		Use:   "credential",
		Short: "Issue, list and revoke the credentials of a cluster with TLS",
		Long: `Issue, list and revoke the credentials of a cluster with TLS. 'realmfs init' makes
the authority that signs them; a cluster from 'realmfs up --tls' has its own.`,
		Example: `  export REALMFS_CREDENTIAL=keys/administrator.pem
  realmfs credential issue node17 --role render --authority keys/authority.pem
  realmfs credential list --authority keys/authority.pem --metas meta1:7100
  realmfs credential revoke node17 --authority keys/authority.pem --metas meta1:7100`,
	}
	flags.target.register(cmd)
	cmd.PersistentFlags().StringVar(&flags.authority, "authority", "", "the authority's `FILE` (default: that of the cluster in --dir)")
	cmd.PersistentFlags().BoolVar(&flags.json, "json", false, "print JSON")
	list := &cobra.Command{
		Use: "list", Short: "List what the authority has issued, and ask the cluster what is revoked", Args: cobra.NoArgs,
		Example: "  realmfs credential list --authority keys/authority.pem --metas meta1:7100 --credential keys/administrator.pem",
		RunE:    func(cmd *cobra.Command, _ []string) error { return flags.list(cmd) },
	}
	revoke := &cobra.Command{
		Use: "revoke NAME|SERIAL", Short: "Shut a credential out of the cluster, for good", Args: cobra.ExactArgs(1),
		Long: `Shut a credential out of the cluster, for good. Within seconds every node drops its
connections. Its sessions are fenced, so what they have not committed is lost.

A serial number needs no authority. Your own credential cannot be revoked, nor one that
a running meta node uses.`,
		Example: `  realmfs credential revoke node17 --authority keys/authority.pem --metas meta1:7100
  realmfs credential revoke 5d41c0a7e3b29f11 --metas meta1:7100`,
		RunE: func(cmd *cobra.Command, args []string) error { return flags.revoke(cmd, args[0]) },
	}
	cmd.AddCommand(newCredentialIssue(&flags), list, revoke)
	return cmd
}

func newCredentialIssue(f *credentialFlags) *cobra.Command {
	var grant credential.Grant
	var role, out string
	var valid time.Duration
	cmd := &cobra.Command{
		Use:   "issue NAME --role ROLE",
		Short: "Write a new credential to a file",
		Long: `Write a new credential to a file that only you can read. It is all that its holder needs.

  render         reads and writes files, and takes snapshots
  supervisor     also deletes and holds snapshots, and rolls back
  administrator  also looks after the cluster
  server         is for 'realmfs meta' and 'realmfs store'
  cache          is for 'realmfs cache', and has no rights of its own

Only --subtree needs the cluster. It means the directory that is there now, wherever
that is moved later. docs/credentials.md says more.`,
		Example: `  realmfs credential issue meta1 --role server --authority keys/authority.pem
  realmfs credential issue vendor --role render --subtree /shows/heron --read-only --valid 720h \
      --authority keys/authority.pem --metas meta1:7100 --credential keys/administrator.pem`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := grant.Role.UnmarshalText([]byte(role)); err != nil {
				return fmt.Errorf("--role: %w", err)
			}
			if cmd.Flags().Changed("valid") {
				if valid <= 0 {
					return errors.New("--valid must be a time to come, such as 720h")
				}
				grant.Expires = time.Now().Add(valid)
			}
			if slices.Contains(grant.Paths, "") { // A script's variable was empty.
				return errors.New("--subtree is empty; leave it out for a credential that may go everywhere")
			}
			grant.Name = args[0]
			return f.issue(cmd, grant, cmp.Or(out, grant.Name+".pem"))
		},
	}
	cmd.Flags().StringVar(&role, "role", "", "the `ROLE`: render, supervisor, administrator, server or cache")
	cmd.Flags().StringArrayVar(&grant.Paths, "subtree", nil, "limit it to this `PATH` from the top of the file system; may be repeated")
	cmd.Flags().BoolVar(&grant.ReadOnly, "read-only", false, "let it change no file and no snapshot; it can still take locks and pins")
	cmd.Flags().DurationVar(&valid, "valid", 0, "let it expire after this long (default: never)")
	cmd.Flags().StringVar(&out, "out", "", "the new `FILE` (default: NAME.pem)")
	return cmd
}

func (f *credentialFlags) loadAuthority() (*credential.Authority, error) {
	if f.authority != "" {
		return credential.LoadAuthority(f.authority)
	}
	if cluster, _ := f.target.local(); cluster != nil && cluster.Layout.TLS {
		return credential.LoadAuthority(cluster.Authority())
	}
	return nil, errors.New("give the --authority that 'realmfs init' made, or the --dir of a cluster from 'realmfs up --tls'")
}

func (f *credentialFlags) issue(cmd *cobra.Command, grant credential.Grant, file string) error {
	authority, err := f.loadAuthority()
	if err == nil && len(grant.Paths) > 0 {
		err = f.target.run(func(network wire.Network, metas []string) error {
			return resolveSubtrees(cmd.Context(), client.Config{Network: network, Metas: metas, Name: "credential issue"}, authority, &grant)
		})
	}
	if err == nil {
		err = grant.CheckRenewable()
	}
	if err != nil {
		return err
	}
	issued, err := authority.Issue(grant, file)
	if err != nil {
		return err
	}
	warnOfReplacedSubtrees(cmd, authority, issued.Grant)
	report := describeGrant(issued.Grant, false)
	if report.File = file; f.json {
		return printJSON(cmd, report)
	}
	cmd.Printf("Issued %s (%s) in %s: %s, %s.\n", report.Name, report.Serial, file, report.Role, report.limits())
	return nil
}

func resolveSubtrees(ctx context.Context, config client.Config, authority *credential.Authority, grant *credential.Grant) (err error) {
	ctx, cancel := context.WithTimeout(ctx, resolveLimit)
	defer cancel()
	c, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close(ctx)) }()
	for i, name := range grant.Paths {
		grant.Paths[i] = path.Join("/", name)
		attr, err := c.FS().Stat(ctx, grant.Paths[i])
		if errors.Is(err, os.ErrNotExist) {
			if removed := removedSubtrees(ctx, c, authority, grant.Paths[i]); len(removed) == 1 {
				grant.Subtrees = append(grant.Subtrees, removed[0])
				continue
			}
		}
		if err != nil {
			return fmt.Errorf("--subtree is a path from the top of the file system, without the mount point: %w", err)
		}
		if !attr.Node.IsDir() || attr.Node.ReadOnly() {
			return fmt.Errorf("--subtree: %s is not a live directory", name)
		}
		grant.Subtrees = append(grant.Subtrees, realm.Ino(attr.Node.Ino))
	}
	return nil
}

// removedSubtrees returns the directories that credentials with several subtrees have by a path, and that exist no more.
// A renewal must name them too, or it has other limits, and no running mount can take it up.
func removedSubtrees(ctx context.Context, c *client.Client, authority *credential.Authority, path string) (removed []realm.Ino) {
	issued, _ := authority.Issued() // Without that record, the path is just missing.
	for _, earlier := range issued {
		i := slices.Index(earlier.Paths, path)
		if i < 0 || len(earlier.Subtrees) < 2 || slices.Contains(removed, earlier.Subtrees[i]) {
			continue
		}
		attr, err := c.Stat(ctx, client.Node{Ino: uint64(earlier.Subtrees[i])}, client.Latest)
		if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ESTALE) || err == nil && attr.Links == 0 {
			removed = append(removed, earlier.Subtrees[i])
		}
	}
	return removed
}

// warnOfReplacedSubtrees names the credentials of which a grant only seems to be a renewal.
func warnOfReplacedSubtrees(cmd *cobra.Command, authority *credential.Authority, grant credential.Grant) {
	issued, _ := authority.Issued() // The new credential is good without that record.
	for _, earlier := range issued {
		looksAlike := earlier.Role == grant.Role && earlier.ReadOnly == grant.ReadOnly &&
			slices.Equal(slices.Sorted(slices.Values(earlier.Paths)), slices.Sorted(slices.Values(grant.Paths)))
		if looksAlike && !earlier.HasLimitsOf(grant.Holder) && !earlier.HasExpired(time.Now()) {
			cmd.PrintErrf("Warning: this cannot renew %s (%s), which has other directories by the same paths. Mounts that run with that must be mounted anew.\n",
				earlier.Name, describeGrant(earlier, false).Serial)
		}
	}
}

func (r credentialReport) limits() string {
	limits := []string{cmp.Or(strings.Join(r.Subtrees, " "), "everywhere")}
	if r.ReadOnly {
		limits = append(limits, "read-only")
	}
	if !r.Expires.IsZero() {
		limits = append(limits, "until "+r.Expires.Local().Format(time.DateTime))
	}
	return strings.Join(limits, ", ")
}

func (f *credentialFlags) issued() ([]credential.Grant, error) {
	authority, err := f.loadAuthority()
	if err != nil {
		return nil, err
	}
	return authority.Issued()
}

func (f *credentialFlags) list(cmd *cobra.Command) error {
	grants, err := f.issued()
	if err != nil {
		return err
	}
	return f.target.run(func(network wire.Network, metas []string) error {
		revoked, err := admin.Revoked(cmd.Context(), network, metas)
		if err != nil {
			return err
		}
		reports := []credentialReport{}
		for _, grant := range grants {
			reports = append(reports, describeGrant(grant, slices.Contains(revoked, grant.Serial)))
		}
		if f.json {
			return printJSON(cmd, reports)
		}
		say, flush := newTable(cmd.OutOrStdout())
		say("NAME\tSERIAL\tROLE\tSTATE\tWHERE")
		for _, r := range reports {
			say("%s\t%s\t%s\t%s\t%s", r.Name, r.Serial, r.Role, r.State, r.limits())
		}
		return flush()
	})
}

// named returns the one credential with a name that is still to be revoked, or else
// any that has it.
func (f *credentialFlags) named(name string, revoked []uint64) (credential.Grant, error) {
	grants, err := f.issued()
	if err != nil {
		return credential.Grant{}, err
	}
	if grants = slices.DeleteFunc(grants, func(g credential.Grant) bool { return g.Name != name }); len(grants) == 0 {
		return credential.Grant{}, fmt.Errorf("no credential is called %q: 'realmfs credential list' shows them", name)
	}
	found := grants[0]
	switch grants = slices.DeleteFunc(grants, func(g credential.Grant) bool { return slices.Contains(revoked, g.Serial) }); len(grants) {
	case 0:
		return found, nil
	case 1:
		return grants[0], nil
	}
	return found, fmt.Errorf("%d credentials are called %q: give a serial number from 'realmfs credential list'", len(grants), name)
}

func (f *credentialFlags) revoke(cmd *cobra.Command, which string) error {
	return f.target.run(func(network wire.Network, metas []string) error {
		serial, isSerial := credential.ParseSerial(which)
		if !isSerial {
			revoked, err := admin.Revoked(cmd.Context(), network, metas)
			if err != nil {
				return err
			}
			grant, err := f.named(which, revoked)
			if err != nil {
				return err
			}
			serial = grant.Serial
		} else if grants, err := f.issued(); err == nil &&
			!slices.ContainsFunc(grants, func(g credential.Grant) bool { return g.Serial == serial }) {
			cmd.PrintErrln("This authority has no record of that serial number. Is it mistyped?")
		}
		if err := admin.Revoke(cmd.Context(), network, metas, serial); err != nil {
			return err
		}
		if err := backup.AwaitNoted(cmd.Context(), network, metas, serial); err != nil {
			return fmt.Errorf("the credential is revoked, but a restore or a forced recovery could undo that: %w; once they are up, run 'realmfs credential revoke %s'",
				err, credential.FormatSerial(serial)) // By then the name may be its replacement's.
		}
		if f.json {
			return printJSON(cmd, map[string]string{"serial": credential.FormatSerial(serial), "state": "revoked"})
		}
		cmd.Printf("Revoked %s. Every node that is up will refuse it within seconds.\n", which)
		return nil
	})
}
