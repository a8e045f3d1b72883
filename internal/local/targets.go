package local

import (
	"encoding/json"
	"path/filepath"
)

// HTTPAddress returns where a node serves metrics, health and profiles, or "".
func (c *Cluster) HTTPAddress(node Node) string { return c.Layout.HTTP[node.String()] }

// TargetsPath returns the file that tells Prometheus of the nodes.
func (c *Cluster) TargetsPath() string { return filepath.Join(c.Dir, "run", "targets.json") }

func (c *Cluster) writeTargets() error {
	var groups []map[string]any
	for _, node := range c.Nodes() {
		if address := c.HTTPAddress(node); address != "" {
			labels := map[string]string{"kind": string(node.Kind), "instance": node.String()}
			groups = append(groups, map[string]any{"targets": []string{address}, "labels": labels})
		}
	}
	data, err := json.MarshalIndent(groups, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(c.TargetsPath(), append(data, '\n'))
}
