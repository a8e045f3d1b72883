package local

import (
	"context"
	"fmt"
	"slices"

	"github.com/realmfs/realmfs/internal/admin"
)

// Target describes the cluster to package admin.
func (c *Cluster) Target() admin.Target {
	target := admin.Target{Metas: c.Layout.Metas, Stores: c.Layout.Stores, Names: map[string]string{}}
	for _, node := range c.Nodes(Meta, Store) {
		target.Names[c.Address(node)] = node.String()
	}
	return target
}

// Status is admin.Status, which here also knows of servers that never joined
// and which processes are dead or paused. Mounts have no say in health.
func (c *Cluster) Status(ctx context.Context) (*admin.Report, error) {
	if !slices.ContainsFunc(c.Nodes(Meta), func(node Node) bool { return !gone(c.Process(node)) }) {
		// Whoever may answer at those ports, it is not this cluster.
		return nil, fmt.Errorf("no meta node is running: 'realmfs up --dir %s' starts the cluster", c.Dir)
	}
	network, err := c.Network()
	if err != nil {
		return nil, err
	}
	defer network.Close()
	report, err := admin.Status(ctx, network, c.Target())
	if err != nil {
		return nil, err
	}
	c.explain(report)
	return report, nil
}

// explain adds what the processes tell, of those servers that the cluster still counts on.
func (c *Cluster) explain(report *admin.Report) {
	needed := map[string]bool{}
	for _, meta := range report.Metas {
		needed[meta.Address] = !meta.Draining || meta.Crew >= 0
	}
	for _, store := range report.Stores {
		needed[store.Address] = !store.Drained()
	}
	var dead []string
	for _, node := range c.Nodes(Meta, Store) {
		switch pid, paused := c.Process(node); {
		case !needed[c.Address(node)]:
		case pid == 0:
			dead = append(dead, node.String())
		case paused:
			report.Ill(admin.Trouble{What: c.Trouble(node)})
		}
	}
	if len(dead) > 0 {
		report.Ill(admin.Trouble{What: "not running: " + admin.Abridge(dead), Advice: fmt.Sprintf("realmfs up --dir %s --detach", c.Dir)})
	}
}

// Trouble says what is wrong with a node's process and what to do, or nothing.
func (c *Cluster) Trouble(node Node) string {
	switch pid, paused := c.Process(node); {
	case pid == 0 && node.Kind == Store && c.wasRemoved(node):
		return fmt.Sprintf("%s has been removed from the cluster: if you empty %s, 'realmfs up' starts it as a new store; "+
			"but keep that while data is lost, or a recovery has not been accepted", node, c.DataDir(node))
	case pid == 0:
		return fmt.Sprintf("%s is not running: 'realmfs up --dir %s --detach' starts it", node, c.Dir)
	case paused:
		return fmt.Sprintf("%s is paused: 'kill -CONT %d' resumes it", node, pid)
	}
	return ""
}
