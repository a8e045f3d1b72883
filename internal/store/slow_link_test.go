package store

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestRepairGoesAtTheSpeedOfASlowLink(t *testing.T) {
	inRig(t, func(r *rig) {
		const objects, each = 10, 4 * time.Second
		var versions []*pb.Version
		for range objects {
			versions = append(versions, r.write(r.prepare(nil, realm.ObjectSize), 1, 2))
		}
		r.rule(pb.JudgeReply_NAMED, versions...)
		r.net.Throttle(address(3), realm.ObjectSize/int(each/time.Second))
		r.notify(&pb.Notices{Keep: versions}, 1, 2, 3)
		time.Sleep(objects * each * 3 / 2)
		if status := r.status(3); status.Missing > 0 {
			r.t.Fatalf("%d of %d versions are still missing", status.Missing, objects)
		}
		r.wantHeld(3, true, versions...)
	})
}
