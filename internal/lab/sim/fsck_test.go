package sim

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestFsckAuditsOnFollowersAndOutlastsOneThatFallsSilent(t *testing.T) {
	play(t, Options{}, func(s *scene) {
		s.must(s.dirty("x/f", make([]byte, 100<<10)).Close(s.ctx), Await(s.ctx, s.Tidy))
		var mu sync.Mutex
		var silent string
		s.Net.SetHook(func(call simnet.Call) simnet.Fate {
			if call.Request.Method != wire.Audit.ID {
				return simnet.Fate{}
			}
			var request pb.AuditRequest
			_ = proto.Unmarshal(call.Request.Message, &request)
			if call.Address == s.Router.Leader(realm.Shard(request.Header.Shard)) {
				t.Errorf("the leader of shard %d was asked", request.Header.Shard)
			}
			mu.Lock()
			defer mu.Unlock()
			if silent == "" {
				silent = call.To
			}
			return simnet.Fate{DropReply: call.To == silent}
		})
		var lines []string
		options := admin.FsckOptions{Progress: func(line string) { lines = append(lines, line) }}
		report, err := admin.Fsck(s.ctx, s.Net.Node("operator"), Names(s.Metas), options)
		if s.must(err); !report.Clean || report.Versions != 1 || report.Copies != 3 {
			t.Errorf("fsck reports %+v", report)
		}
		if !slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, "records") }) {
			t.Errorf("fsck told %q of its progress", lines)
		}
	})
}
