package admin

import (
	"context"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestFsckChecksEveryCopyOfTheMetadata(t *testing.T) {
	// scrubs has the last follower take so long over its files, and then answer.
	scrubs := func(s *scene, takes time.Duration, answer error) {
		s.scrub = func(ctx context.Context, meta int) error {
			if meta != 2 {
				return nil
			}
			if err := wire.Sleep(ctx, takes); err != nil {
				return err
			}
			return answer
		}
	}
	// drains gives the last follower's seat to a fourth node, while fsck waits for it.
	drains := func(s *scene) (heir *pb.MetaStatus) {
		moved := proto.CloneOf(s.roster)
		moved.Version, moved.Tenures, moved.Metas = moved.Version+1, moved.Tenures+1, append(moved.Metas, "m3")
		moved.Crews[0].Seats[2] = &pb.Seat{Address: "m3", Tenure: moved.Tenures}
		heir = &pb.MetaStatus{Address: "m3", Tenure: moved.Tenures, Groups: proto.CloneOf(s.metas[2]).Groups}
		s.metas, s.nodes["m3"] = append(s.metas, heir), s.newMeta(3)
		s.metas[2].Groups[1].Applied = 40
		s.after(time.Second, func() {
			s.roster, s.metas[2] = moved, &pb.MetaStatus{Address: "m2"}
			for _, meta := range s.metas {
				meta.Roster = moved
			}
		})
		return heir
	}
	rot := wire.Denied(syscall.EINVAL, "a table has rotted")
	play(t, map[string]scenario{
		"a follower has rot":    {func(s *scene) { scrubs(s, 0, rot) }, "meta m2 has a damaged copy of the metadata"},
		"far into its files":    {func(s *scene) { scrubs(s, time.Hour, rot) }, "a table has rotted"},
		"its files are large":   {func(s *scene) { scrubs(s, time.Hour, nil) }, ""},
		"it knows of rot":       {func(s *scene) { s.metas[2].Rot = "a table has rotted" }, "meta m2 has a damaged disk"},
		"it is paused":          {func(s *scene) { s.paused["m2"] = true }, "meta m2 could not be checked"},
		"it is refilling":       {func(s *scene) { s.metas[2].Recovering = true }, "meta m2 is recovering"},
		"it stays behind":       {func(s *scene) { s.metas[2].Groups[1].Applied = 40 }, "meta m2 is 10 entries behind"},
		"it cannot be compared": {func(s *scene) { s.absent = []string{"m2"} }, "could not be compared: m2 did not take part"},
		"it knows that it differs": {func(s *scene) {
			s.metas[2].Groups[1].Disagreement = &pb.Disagreement{Others: []string{"m0"}}
		}, "meta m2 disagrees with m0 about the records of shard 1; no majority"},
		"it catches up": {func(s *scene) {
			s.metas[2].Groups[1].Applied = 40
			s.after(10*time.Second, func() { s.metas[2].Groups[1].Applied = 50 })
		}, ""},
		"it is drained meanwhile": {func(s *scene) { drains(s) }, ""},
		"its heir has rot":        {func(s *scene) { drains(s).Rot = "a table has rotted" }, "meta m3 has a damaged disk"},
		"then only a former occupant answers": {func(s *scene) {
			former, first := proto.CloneOf(s.metas[2]), s.roster
			drains(s)
			s.scrub = func(_ context.Context, meta int) error {
				if meta != 3 {
					return nil
				}
				s.mu.Lock()
				defer s.mu.Unlock()
				s.metas[2], former.Roster = former, first
				s.paused["m0"], s.paused["m1"], s.paused["m3"] = true, true, true
				s.after(10*time.Second, func() { clear(s.paused) })
				return rot
			}
		}, "meta m3 has a damaged copy"},
		"its disk hangs meanwhile": {func(s *scene) {
			scrubs(s, 24*time.Hour, nil)
			s.after(time.Minute, func() { s.metas[2].Hung = true })
		}, "its disk does not answer"},
	}, time.Hour+time.Minute, func(t *testing.T, s *scene) (bool, []string) {
		report, err := Fsck(t.Context(), s, metas, FsckOptions{})
		if err != nil {
			t.Fatal(err)
		}
		return report.Clean, report.Problems
	})
}
