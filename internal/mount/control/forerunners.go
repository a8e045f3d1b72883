package control

import (
	"strings"

	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

const opForerunners operation = "forerunners"

// serveForerunners gives a page of those that have one path, for which it leaves room.
func serveForerunners(in message, out *message, dir Directory) error {
	all, err := dir.Forerunners(in.After, pageSize/2+1)
	for _, f := range all {
		if out.More = len(out.Snapshots) == pageSize/2 || out.Path != nil && string(out.Path) != f.Path; out.More {
			break
		}
		out.Path, out.Snapshots = []byte(f.Path), append(out.Snapshots, snapshot{f.Snapshot, []byte(f.Snapshot.Name)})
	}
	return err
}

func (t mountedTree) Forerunners() (earlier []frames.Snapshot, _ error) {
	for in := (message{Operation: opForerunners}); ; {
		var out message
		if err := exchange(t.live, ".", in, &out); err != nil {
			return nil, err
		}
		way := string(out.Path)
		t.dir = ".." + strings.Repeat("/..", strings.Count(way, "/"))
		for _, packed := range out.Snapshots {
			s := packed.unpack()
			if in.After = s.Sequence; t.sequence == 0 || s.Sequence < t.sequence {
				earlier = append(earlier, frames.Snapshot{Tree: frames.Below(t.in(s), way), Snapshot: s})
			}
		}
		if !out.More {
			return earlier, nil
		}
	}
}
