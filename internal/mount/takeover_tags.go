package mount

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/realmfs/realmfs/client"
)

// A mount of level 3 saves its Nodes without their tags. They would differ from those that lookups give, and could
// come to mean other inodes. So the program that takes over asks for them first. This file goes with that level.

// taggingLimit is well below the silence for which a client is fenced.
const taggingLimit = 10 * time.Second

// addTags completes each live Node in the state.
func (s *State) addTags(ctx context.Context, ask func(context.Context, []client.Node) ([]client.Node, error)) error {
	if s.HasTags {
		return nil
	}
	tags := map[client.Node]uint64{}
	editNodes(reflect.ValueOf(s), func(n *client.Node) {
		if n.Snapshot == 0 && n.Ino != 0 && n.Ino != client.Root.Ino {
			tags[n.Live()] = 0
		}
	})
	ctx, cancel := context.WithTimeout(ctx, taggingLimit)
	defer cancel()
	whole, err := ask(ctx, slices.Collect(maps.Keys(tags)))
	if err != nil {
		return fmt.Errorf("asking the shards about the kernel's %d inodes within %v (if all shards are up, write 2 to /proc/sys/vm/drop_caches first): %w",
			len(tags), taggingLimit, err)
	}
	for _, n := range whole {
		tags[client.Node{Ino: n.Ino}] = n.Tag
	}
	editNodes(reflect.ValueOf(s), func(n *client.Node) {
		if n.Snapshot == 0 {
			n.Tag = tags[n.Live()]
		}
	})
	return nil
}

// editNodes shows a function each Node in a value that can be set, as far as a gob carries it.
func editNodes(v reflect.Value, edit func(*client.Node)) {
	switch v.Kind() {
	case reflect.Pointer:
		editNodes(v.Elem(), edit)
	case reflect.Slice:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() != reflect.Uint8; i++ {
			editNodes(v.Index(i), edit)
		}
	case reflect.Struct:
		if !v.CanSet() {
			return
		} else if n, isNode := v.Addr().Interface().(*client.Node); isNode {
			edit(n)
			return
		}
		for i := range v.NumField() {
			editNodes(v.Field(i), edit)
		}
	case reflect.Map:
		if !v.CanSet() || v.Len() == 0 {
			return
		}
		edited := reflect.MakeMapWithSize(v.Type(), v.Len())
		for entry := v.MapRange(); entry.Next(); {
			edited.SetMapIndex(editedCopy(entry.Key(), edit), editedCopy(entry.Value(), edit))
		}
		v.Set(edited)
	}
}

func editedCopy(v reflect.Value, edit func(*client.Node)) reflect.Value {
	own := reflect.New(v.Type()).Elem()
	own.Set(v)
	editNodes(own, edit)
	return own
}
