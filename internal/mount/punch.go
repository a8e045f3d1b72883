package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/spans"
)

// punch makes a hole, also for a request to zero a range. It treats the pages as a direct write does, so that
// no write-back brings the old bytes back. It ends with a commit, since only the shard knows how many blocks are left.
func (r *request) punch(in *fuse.FallocateIn) error {
	file, hole, extends := r.files.get(in.Fh), spans.Of(in.Offset, in.Offset+in.Length), in.Mode&unix.FALLOC_FL_KEEP_SIZE == 0
	r.node.pages.BeginChange(r.ctx)
	nodes := r.holdWriteBacks()
	err := file.Punch(r.ctx, in.Offset, in.Length, extends)
	r.node.pages.EndChange()
	var outdated []*node
	for _, n := range nodes {
		if err == nil && n.overwrite(hole) {
			outdated = append(outdated, n)
		}
		n.mapped.ResumeWriteBacks()
	}
	if err != nil {
		return err
	}
	if extends {
		r.node.resized(r.ctx, in.Fh, hole.End, false)
	}
	for _, n := range outdated {
		<-r.beginDropping(n, hole)
	}
	return file.Sync(r.ctx)
}
