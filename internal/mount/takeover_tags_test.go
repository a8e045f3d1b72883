package mount

import (
	"context"
	"reflect"
	"testing"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/inodes"
)

func TestEachLiveNodeInAStateOfLevel3GetsItsTag(t *testing.T) {
	stateWith := func(dirTag, fileTag uint64) *State {
		dir, file := client.Node{Ino: 5, Tag: dirTag}, client.Node{Ino: 7, Tag: fileTag}
		return &State{
			Table: inodes.State{Inodes: []inodes.InodeState{
				{ID: client.Root}, {ID: dir}, {ID: file}, {ID: client.Node{Ino: 5, SnapDir: true, Tag: dirTag}}, {ID: client.Node{Snapshot: 9, Ino: 5}},
			}},
			Nodes: []nodeState{{StandIn: &standInState{FormerNames: []client.Place{{Dir: dir}}}}, {}},
			Views: []viewState{{Attr: client.Attr{Node: dir}, Way: []wayStep{{At: client.Place{Dir: client.Root}, Dir: dir}}}},
			Tasks: []taskState{{
				Sources:   map[string]sourceState{"out": {Attr: client.Attr{Node: dir}}},
				InnerDirs: map[client.Node]innerDir{dir: {Path: "/shot"}},
			}},
		}
	}
	state, asked := stateWith(0, 0), 0
	err := state.addTags(t.Context(), func(_ context.Context, nodes []client.Node) ([]client.Node, error) {
		for i := range nodes {
			nodes[i].Tag, asked = nodes[i].Ino*11, asked+1
		}
		return nodes, nil
	})
	if want := stateWith(55, 77); err != nil || asked != 2 || !reflect.DeepEqual(state, want) {
		t.Errorf("after asking about %d inodes (%v):\n got %+v\nwant %+v", asked, err, state, want)
	}
}
