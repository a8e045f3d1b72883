package inodes

import (
	"syscall"
	"testing"

	"github.com/realmfs/realmfs/client"
)

var shot = client.Attr{Node: client.Node{Ino: client.Root.Ino + 1<<20}, Mode: syscall.S_IFDIR}

// findShot is a lookup that finds the shot under a name.
func findShot(table *Table[*node], name string) *node {
	at := atTop(table, name)
	table.FollowReturn(at, shot.Node)
	table.FollowRename(at, shot.Node, func(*node) bool { return true })
	return table.Enter(at, shot, LinkState{})
}

func TestNoLookupGivesADirectoryThatTheKernelMayTakeForDead(t *testing.T) {
	for way, c := range map[string]struct {
		meanwhile []string // Where others find it during the removal. At "" they miss it under its first name.
		later     string
		isGuided  bool
	}{
		"returned later":      {meanwhile: []string{""}, later: "shot"},
		"returned meanwhile":  {meanwhile: []string{"", "shot"}, later: "shot"},
		"renamed later":       {meanwhile: []string{""}, later: "v1"},
		"renamed meanwhile":   {meanwhile: []string{"v1"}, later: "v1"},
		"renamed twice":       {meanwhile: []string{"v1", "v2"}, later: "v2"},
		"followed by a guide": {meanwhile: []string{""}, later: "v1", isGuided: true},
	} {
		t.Run(way, func(t *testing.T) {
			table := newTable()
			dead := findShot(table, "shot")
			table.Open(dead, false)
			for _, name := range c.meanwhile {
				if name != "" {
					findShot(table, name)
					continue
				}
				table.Missing(atTop(table, "shot"))
			}
			table.Remove(table.DentryOf(dead, atTop(table, "shot")))
			if c.isGuided {
				table.BeginMove(dead, atTop(table, c.later))
				table.EndMove(dead, atTop(table, c.later), true)
			}
			state, _ := table.Save()
			remounted, _ := Restore(state, table.newNode)
			if findShot(table, c.later) == dead {
				t.Error("a lookup gives the dead node")
			}
			if findShot(remounted, c.later).Number == dead.Number {
				t.Error("a lookup gives the dead node after a remount")
			}
		})
	}
}

// A new node would not have the directory's locks.
func TestADirectoryKeepsItsNodeWhenItsFormerNameIsUsedAgain(t *testing.T) {
	table := newTable()
	n := findShot(table, "shot")
	table.Open(n, false)
	findShot(table, "v1")
	table.Remove(table.DentryOf(table.Enter(atTop(table, "shot"), directory(1), LinkState{}), atTop(table, "shot")))
	if findShot(table, "v1") != n {
		t.Fatal("it has a new node after another client's rename")
	}
	table.Move(table.Dentry(atTop(table, "v1")), atTop(table, "v2"))
	table.Remove(table.Dentry(atTop(table, "v1")))
	if findShot(table, "v3") != n {
		t.Fatal("it has a new node after this mount's rename")
	}
}
