package faults

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/lab/longlink"
	"github.com/realmfs/realmfs/internal/local"
)

const (
	siteCaches    = 2
	siteRoundTrip = 70 * time.Millisecond
	siteLinkSpeed = 125_000_000 // 1 Gbit/s.
)

// Nodes leaves out the site's caches unless they are asked for. They have faults of their own, whatever the round.
func (r *rig) Nodes(kinds ...local.Kind) []local.Node {
	if len(kinds) == 0 {
		kinds = []local.Kind{local.Meta, local.Store, local.Mount}
	}
	return r.Cluster.Nodes(kinds...)
}

// startLink puts the caches, and all mounts but the first, behind a long link.
func (r *rig) startLink() (err error) {
	config := longlink.Config{RoundTrip: siteRoundTrip, BytesPerSecond: siteLinkSpeed}
	for _, node := range r.Nodes(local.Mount, local.Cache)[1:] {
		config.SiteGroups = append(config.SiteGroups, groupOf(node))
	}
	for _, node := range r.Nodes(local.Meta, local.Store) {
		config.HomePorts = append(config.HomePorts, netip.MustParseAddrPort(r.Address(node)).Port())
	}
	r.link, err = longlink.Start(config)
	return err
}

// keepAtHome takes the caches from the first mount, and from those of the final audit, which has to show what the stores hold.
func (r *rig) keepAtHome(mount local.Node, cmd *exec.Cmd) {
	if r.config.Site && (mount.Index == 0 || r.auditing.Load()) {
		cmd.Args = slices.DeleteFunc(cmd.Args, func(arg string) bool { return strings.HasPrefix(arg, "--site-cache=") })
		cmd.SysProcAttr.Credential.Gid = groupOf(local.Node{Kind: local.Mount})
	}
}

// hurtCache gives a cache one fault after another until ctx ends. They excuse nothing, so they are not recorded.
func (r *rig) hurtCache(ctx context.Context, node local.Node) {
	b := blow{rig: r, ctx: ctx, random: rand.New(rand.NewPCG(r.config.Seed, uint64(groupOf(node)))), node: node}
	spoil := func(local.Node) error {
		if _, err := flipBelow(r.DataDir(node), b.random); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	faults := []fault{
		func(b blow) { b.offline() },
		func(b blow) { b.offline(spoil) }, // After a restart, no sound copy in memory hides the damage.
		func(b blow) { b.offline(func(local.Node) error { return os.RemoveAll(r.DataDir(node)) }) },
		func(b blow) { b.must(spoil(node)) },
		blow.freeze,
		func(b blow) {
			b.cut(bothWays(b.alone(), b.Nodes(pick(b.random, []local.Kind{local.Meta, local.Store, local.Mount}))))
		},
	}
	for {
		if sleep(ctx, time.Duration(3+b.random.IntN(8))*time.Second); ctx.Err() != nil {
			return
		}
		r.noticeCrash(ctx, node)
		if r.hasServed(ctx, node) {
			r.cacheFaults.Add(1)
		}
		b.length = time.Duration(b.random.Int64N(int64(5 * time.Second)))
		pick(b.random, faults)(b)
	}
}

var servedBytes = regexp.MustCompile(`(?m)^realmfs_cache_served_bytes_total [1-9]`)

// hasServed reports whether a mount has read from a cache since that started. Otherwise its fault would prove nothing.
func (r *rig) hasServed(ctx context.Context, cache local.Node) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.HTTPAddress(cache)+"/metrics", nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	return err == nil && servedBytes.Match(metrics)
}
