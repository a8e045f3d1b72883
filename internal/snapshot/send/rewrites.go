package send

import (
	"cmp"
	"maps"
	"slices"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// keepHistories carries the history of the directory, and of each file in it that may be a frame.
func (k *keeping) keepHistories() {
	k.keepHistory("", k.after[""])
	for _, name := range slices.Sorted(maps.Keys(k.copies)) {
		if original, known := k.original(name, k.copies[name].Size, k.copies[name].Mtime); known && k.isCopy(name) && frames.MayCount(name) {
			k.keepHistory(name, original)
		}
	}
}

// keepHistory lets a copy keep its own past too, unless the history is to be exact. It may have had frames from elsewhere.
func (k *keeping) keepHistory(name string, original frames.Entry) {
	wanted, own := original.History.WithoutSaves(original.Mtime, original.Ctime), k.copies[name].History
	if own.Saves = 0; !k.exact {
		displaced := own.Displaced
		if k.Outcomes[name].Relinked {
			displaced = k.present[name].History.Displaced
		}
		wanted = client.History{
			Displaced: max(wanted.Displaced, displaced), Patched: wanted.Patched || own.Patched, Written: cmp.Or(wanted.Written, own.Written),
		}
	}
	if wanted == own {
		return
	}
	err := k.Allow(name)
	if err == nil {
		err = control.SetHistory(k.destination, name, k.copies[name].Ino, wanted)
	}
	if err != nil {
		k.Lose(name, "record of rewrites", err)
	}
}
