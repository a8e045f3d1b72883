package bench

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/flood"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/transport"
)

// revokeLimit is how long a revocation may take to shut a credential out of every server.
const revokeLimit = 5 * time.Second

// hostileRun is a run on a local cluster with TLS.
type hostileRun struct {
	*run
	cluster  *local.Cluster
	operator *transport.Network
	keys     string // A directory for the credentials that the run issues.
	flooded  flood.Config
}

// hostile plays the main job beside each kind of flood in turn. The mounts of a local
// cluster are administrators, for whom servers keep a reserve. So half of the job comes
// from clients of the library that share an ordinary credential.
func hostile(r *run, c Config) (err error) {
	h := &hostileRun{run: r}
	if h.cluster, err = local.Open(r.Dir); err != nil || h.cluster.Authority() == "" || h.cluster.Layout.Mounts == 0 {
		return errors.New("this scenario needs the --dir of a local cluster with mounts, from 'realmfs up --tls'")
	}
	if h.keys, err = os.MkdirTemp("", "realmfs-bench"); err != nil {
		return err
	}
	defer os.RemoveAll(h.keys)
	if h.operator, err = h.cluster.Network(); err != nil {
		return err
	}
	defer h.operator.Close()
	honest, _, err := issue(h.cluster, credential.Supervisor, h.keys)
	if err != nil {
		return err
	}
	more, disconnect, err := connect(r.ctx, h.cluster.MetaAddresses(), honest, r.clients)
	if err != nil {
		return err
	}
	mounts := r.clients
	r.Clients = slices.Concat(r.Clients, more)
	r.clients, r.savers = len(r.Clients), len(r.Clients)
	defer func() {
		r.clients, r.savers = mounts, mounts
		err = errors.Join(err, disconnect())
	}()
	if err := h.chooseDirectories(); err != nil {
		return err
	}
	r.measure("before", c)
	for _, way := range flood.Ways() {
		if err := errors.Join(h.beside(way, c), r.ctx.Err()); err != nil {
			return fmt.Errorf("beside the flood %q: %w", way, err)
		}
	}
	r.measure(Control, c)
	return nil
}

// issue puts a new credential of a local cluster in a directory.
func issue(cluster *local.Cluster, role credential.Role, dir string) (path string, serial uint64, err error) {
	authority, err := credential.LoadAuthority(cluster.Authority())
	if err != nil {
		return "", 0, err
	}
	name := "bench-" + strings.ToLower(rand.Text())
	path = filepath.Join(dir, name)
	issued, err := authority.Issue(credential.Grant{Holder: credential.Holder{Name: name, Role: role}}, path)
	if err != nil {
		return "", 0, err
	}
	return path, issued.Serial, nil
}

// chooseDirectories has the flood take snapshots of all that the job saves.
func (h *hostileRun) chooseDirectories() error {
	root := filepath.Join(h.cluster.MountPath(0), h.root)
	var top, filled syscall.Stat_t
	err := errors.Join(os.Mkdir(root+"/flooded", 0o777), syscall.Stat(root, &top), syscall.Stat(root+"/flooded", &filled))
	h.flooded = flood.Config{Snapshotted: top.Ino, Filled: filled.Ino}
	return err
}

// beside measures one phase beside a flood, and then revokes the flood's credential.
func (h *hostileRun) beside(way string, c Config) error {
	before, err := admin.Clients(h.ctx, h.operator, h.cluster.MetaAddresses())
	if err != nil {
		return err
	}
	path, serial, err := issue(h.cluster, credential.Render, h.keys)
	if err != nil {
		return err
	}
	stop, err := h.startFlood(way, path)
	if err != nil {
		return err
	}
	phase := h.measure(way, c)
	took, err := h.revoke(path, serial)
	stop()
	if err != nil {
		return err
	}
	after, err := admin.Clients(h.ctx, h.operator, h.cluster.MetaAddresses())
	if err != nil {
		return err
	}
	fenced := slices.DeleteFunc(before, func(was admin.Client) bool {
		return was.Name == flood.ClientName || slices.ContainsFunc(after, func(is admin.Client) bool { return is.Session == was.Session && !is.Stuck })
	})
	phase.Figures = map[string]float64{"seconds_to_revoke": took.Seconds(), "honest_clients_fenced": float64(len(fenced))}
	if len(fenced) > 0 || took >= revokeLimit {
		h.recorder.note(fmt.Errorf("beside the flood %q, %d clients were fenced, and revoking took %v", way, len(fenced), took))
	}
	return errors.Join(h.deleteFloodsSnapshots(), h.awaitTrim(h.result.Phases[0]))
}

// startFlood runs the cluster's own program. In this process, the flood would hold up
// the benchmark's goroutines.
func (h *hostileRun) startFlood(way, credential string) (stop func(), err error) {
	meta, _ := h.cluster.Process(local.Node{Kind: local.Meta})
	cmd := exec.CommandContext(h.ctx, fmt.Sprintf("/proc/%d/exe", meta), "bench", "flood", way, "--credential", credential,
		"--metas", strings.Join(h.cluster.MetaAddresses(), ","), fmt.Sprint("--snapshot=", h.flooded.Snapshotted), fmt.Sprint("--fill=", h.flooded.Filled))
	cmd.Stderr = os.Stderr
	said, outErr := cmd.StdoutPipe()
	_, inErr := cmd.StdinPipe() // The flood ends when this closes, even if we are killed.
	if err := errors.Join(outErr, inErr, cmd.Start()); err != nil {
		return nil, err
	}
	if !bufio.NewScanner(said).Scan() {
		return nil, fmt.Errorf("the flood did not start: %w", cmd.Wait())
	}
	return func() { _ = cmd.Process.Kill(); _ = cmd.Wait() }, nil
}

// revoke returns how long it took until every server refused the credential.
func (h *hostileRun) revoke(path string, serial uint64) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(h.ctx, time.Minute)
	defer cancel()
	network, err := transport.Open(path)
	if err != nil {
		return 0, err
	}
	defer network.Close()
	began := time.Now()
	if err := admin.Revoke(ctx, h.operator, h.cluster.MetaAddresses(), serial); err != nil {
		return 0, err
	}
	for _, server := range h.cluster.Nodes(local.Meta, local.Store) {
		for {
			if _, err := wire.Hello.Call(ctx, wire.NewNode(network), h.cluster.Address(server), &pb.Empty{}); wire.Barred(err) {
				break
			} else if !sleep(ctx, 20*time.Millisecond) {
				return 0, fmt.Errorf("%s still accepts the revoked credential", server)
			}
		}
	}
	return time.Since(began), nil
}

func (h *hostileRun) deleteFloodsSnapshots() error {
	snapshots, err := h.Clients[0].List(h.root + "/.snap")
	if err != nil {
		return err
	}
	snapshots = slices.DeleteFunc(snapshots, func(e Entry) bool { return strings.HasPrefix(e.Name, "_") })
	return parallel(len(snapshots), setupWidth, func(_, i int) error { return h.Clients[0].Rmdir(h.root + "/.snap/" + snapshots[i].Name) })
}
