// Package local runs a whole cluster on one machine, each node a process of its
// own with real sockets and a real disk.
//
// All that is known of a cluster is in its directory, so any process can take
// over from the one that started it:
//
//	cluster.json       the counts and addresses, fixed by the first Up
//	lock               held while nodes are started or stopped
//	data/KIND.K        a server's or a cache's disk, and nothing else
//	log/KIND.K.log
//	run/KIND.K.pid     believed only if that process names this node's path
//	run/console.url    the web console's address and token, for the owner's eyes only
//	run/targets.json   where the nodes serve metrics, as Prometheus's file_sd reads it
//	tls/               with TLS, what credential.Init makes
//	mnt/K
//
// Nothing here restarts a node unless asked to.
package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

// Kind is a kind of process, and the command that runs it.
type Kind string

// The kinds.
const (
	Meta  Kind = "meta"
	Store Kind = "store"
	Mount Kind = "mount"
	Cache Kind = "cache"
	// Console is no part of the cluster, so Nodes lists it only when asked to.
	Console Kind = "console"
)

// Node names one process. Each kind counts from 0.
type Node struct {
	Kind  Kind
	Index int
}

func (n Node) String() string { return fmt.Sprintf("%s.%d", n.Kind, n.Index) }

// The size of a cluster for which none is given.
const (
	DefaultMetas  = 3
	DefaultShards = 4
	DefaultStores = 6
	DefaultMounts = 2
)

const (
	layoutFile    = "cluster.json"
	lockFile      = "lock"
	layoutVersion = 1
	maxNodes      = 4096
)

// Options describes a cluster. The counts, the capacity and TLS matter only the
// first time, and are remembered.
type Options struct {
	Dir                   string
	Metas, Shards, Stores int   // 0 means the default.
	Seats                 int   // Metas in each crew; 0 means the default.
	Mounts                int   // 0 means none.
	Caches                int   // Site caches, through which all mounts read; 0 means none.
	StoreCapacity         int64 // In bytes; 0 means the disk's.
	TLS                   bool
	ReadLeases            bool // For the mounts. Unless it is remembered, it counts for those that start now.

	Binary string // The realmfs program; by default, the running one.
	// Prepare may change a node's command, to give it more flags or another
	// group, say. It is called each time that a node is about to start.
	Prepare func(Node, *exec.Cmd)
}

// Layout is the stored part of a cluster's description.
type Layout struct {
	Version       int      `json:"version"`
	Metas         []string `json:"metas"`
	Stores        []string `json:"stores"`
	Caches        []string `json:"caches,omitempty"`
	Shards        int      `json:"shards"`
	Seats         int      `json:"seats,omitempty"`
	TLS           bool     `json:"tls,omitempty"`
	Mounts        int      `json:"mounts"`
	ReadLeases    bool     `json:"read_leases,omitempty"`
	StoreCapacity int64    `json:"store_capacity,omitempty"`

	// HTTP says where each node, by name, serves metrics, health and profiles.
	HTTP map[string]string `json:"http,omitempty"`
}

// Cluster is a handle on a cluster's directory. It is safe for concurrent use
// on different nodes.
type Cluster struct {
	Dir    string // Absolute, without symbolic links.
	Layout Layout

	options Options
}

// ErrNoCluster means that no cluster was ever started in a directory.
var ErrNoCluster = errors.New("no cluster has been started there")

// Open returns the cluster in a directory, running or not.
func Open(dir string) (*Cluster, error) {
	data, err := os.ReadFile(filepath.Join(dir, layoutFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", dir, ErrNoCluster)
	} else if err != nil {
		return nil, err
	}
	c := &Cluster{}
	if err := json.Unmarshal(data, &c.Layout); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", filepath.Join(dir, layoutFile), err)
	}
	if c.Layout.Version != layoutVersion {
		return nil, fmt.Errorf("%s has format %d, and this program knows %d", filepath.Join(dir, layoutFile), c.Layout.Version, layoutVersion)
	}
	c.Dir, err = resolve(dir)
	return c, err
}

// OpenPrivate is Open for a caller that will write, unmount or send signals as the directory says.
func OpenPrivate(dir string) (*Cluster, error) {
	c, err := Open(dir)
	if err != nil {
		return nil, err
	}
	if err := checkPrivate(dir, false); err != nil {
		return nil, err
	}
	return c, nil
}

// Prepare returns the cluster in options.Dir, which it lays out if there is
// none. It starts nothing.
func Prepare(options Options) (*Cluster, error) {
	c, err := OpenPrivate(options.Dir)
	if errors.Is(err, ErrNoCluster) {
		if err = create(options); err == nil {
			c, err = OpenPrivate(options.Dir)
		}
	}
	if err != nil {
		return nil, err
	}
	if options.TLS && !c.Layout.TLS {
		return nil, fmt.Errorf("the cluster in %s was made without TLS: use another directory for a new one", c.Dir)
	}
	c.options = options
	return c, nil
}

// minStoreCapacity is about twice what a store sets aside for itself.
const minStoreCapacity = 1 << 20

// check refuses what could never start, before a directory remembers it.
func (l Layout) check(metas, stores int) error {
	if err := errors.Join(
		checkCount("metas", metas, 1, maxNodes),
		checkCount("shards", l.Shards, 1, realm.MaxShards),
		checkCount("stores", stores, placement.Replicas, maxNodes),
		checkCount("mounts", l.Mounts, 0, maxNodes),
	); err != nil {
		return err
	}
	if l.StoreCapacity != 0 && l.StoreCapacity < minStoreCapacity {
		return fmt.Errorf("a store needs a capacity of at least 1M, not %d bytes", l.StoreCapacity)
	}
	founders := make([]string, metas)
	for i := range founders {
		founders[i] = loopback(i + 1)
	}
	_, err := roster.Found(founders, l.Shards, l.Seats)
	return err
}

func create(o Options) error {
	metas, stores := cmp.Or(o.Metas, DefaultMetas), cmp.Or(o.Stores, DefaultStores)
	layout := Layout{Version: layoutVersion, Shards: cmp.Or(o.Shards, DefaultShards), Seats: o.Seats, Mounts: o.Mounts, StoreCapacity: o.StoreCapacity}
	layout.ReadLeases = o.ReadLeases
	if err := errors.Join(layout.check(metas, stores), checkCount("caches", o.Caches, 0, maxNodes)); err != nil {
		return err
	}
	if o.Mounts > 0 {
		// Before the counts are fixed, so that the advice to do without still works.
		if err := CheckFUSE(); err != nil {
			return err
		}
	}
	if err := checkPrivate(o.Dir, true); err != nil {
		return err
	}
	dir, err := resolve(o.Dir)
	if err != nil {
		return err
	}
	unlock, err := lockDir(dir)
	if err != nil {
		return err
	}
	defer unlock()
	path := filepath.Join(dir, layoutFile)
	if _, err := os.Stat(path); err == nil {
		return nil // Another Up came first.
	}
	if layout.TLS = o.TLS; o.TLS {
		if err := makeAuthority(dir); err != nil {
			return err
		}
	}
	return claimPorts(2*(metas+stores+o.Caches)+o.Mounts, path, func(port int) error {
		addresses := make([]string, metas+stores+o.Caches)
		for i := range addresses {
			addresses[i] = loopback(port + i)
		}
		layout.Metas, layout.Stores, layout.Caches = addresses[:metas], addresses[metas:metas+stores], addresses[metas+stores:]
		layout.HTTP = map[string]string{}
		for i, node := range (&Cluster{Layout: layout}).Nodes() {
			layout.HTTP[node.String()] = loopback(port + len(addresses) + i)
		}
		data, err := json.MarshalIndent(layout, "", "  ")
		if err != nil {
			return err
		}
		return replaceFile(path, append(data, '\n'))
	})
}

func checkCount(what string, count, least, most int) error {
	if count < least || count > most {
		return fmt.Errorf("a cluster has from %d to %d %s, not %d", least, most, what, count)
	}
	return nil
}

// Nodes lists the nodes of the given kinds, or of all.
func (c *Cluster) Nodes(kinds ...Kind) []Node {
	if len(kinds) == 0 {
		kinds = []Kind{Meta, Store, Mount, Cache}
	}
	counts := map[Kind]int{Meta: len(c.Layout.Metas), Store: len(c.Layout.Stores), Mount: c.Layout.Mounts, Cache: len(c.Layout.Caches), Console: 1}
	var nodes []Node
	for _, kind := range kinds {
		for k := range counts[kind] {
			nodes = append(nodes, Node{kind, k})
		}
	}
	return nodes
}

// MetaAddresses returns what a client needs to find the cluster.
func (c *Cluster) MetaAddresses() []string { return c.Layout.Metas }

// Address returns where a server or a cache listens. A mount has no address.
func (c *Cluster) Address(node Node) string {
	switch node.Kind {
	case Meta:
		return c.Layout.Metas[node.Index]
	case Store:
		return c.Layout.Stores[node.Index]
	case Cache:
		return c.Layout.Caches[node.Index]
	default:
		return ""
	}
}

// MountPath returns where mount k is.
func (c *Cluster) MountPath(k int) string { return filepath.Join(c.Dir, "mnt", strconv.Itoa(k)) }

// MountPaths returns where all the mounts are.
func (c *Cluster) MountPaths() []string {
	paths := make([]string, c.Layout.Mounts)
	for k := range paths {
		paths[k] = c.MountPath(k)
	}
	return paths
}

// DataDir returns a server's disk.
func (c *Cluster) DataDir(node Node) string { return filepath.Join(c.Dir, "data", node.String()) }

// LogPath returns the file to which every run of a node appends.
func (c *Cluster) LogPath(node Node) string { return filepath.Join(c.Dir, "log", node.String()+".log") }

func (c *Cluster) pidPath(node Node) string { return filepath.Join(c.Dir, "run", node.String()+".pid") }

func resolve(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(dir)
}

// replaceFile lets no reader, and no crash, see half a file.
func replaceFile(path string, data []byte) error {
	next := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".new")
	file, err := os.OpenFile(next, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_SYNC, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return os.Rename(next, path)
}
