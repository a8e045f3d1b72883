package pin

import (
	"path"

	"github.com/realmfs/realmfs/internal/mount/control"
)

// reportOpened calls OnOpened, unless a mount cannot tell.
func (l *layout) reportOpened() {
	if l.task.OnOpened == nil {
		return
	}
	var all []control.Opened
	for _, m := range l.mounts {
		for pending := []*item{m.top}; len(pending) > 0; pending = append(pending[1:], pending[0].inner...) {
			it := pending[0]
			if it.kind != pinned && it.kind != live {
				continue
			}
			below, err := m.task.Opened(it.source)
			if err != nil {
				return
			}
			for _, file := range below {
				file.Path = path.Join(it.path, file.Path)
				all = append(all, file)
			}
		}
	}
	l.task.OnOpened(all)
}
