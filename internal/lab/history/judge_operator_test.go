package history

import (
	"fmt"
	"slices"
	"testing"
)

const ration = StagesDir + "/x" + RationSuffix

func (s *story) deeds(lines ...string) { s.add(Event{Kind: Deeds, Names: lines}) }

func (s *story) revoke() { s.add(Event{Kind: Revoke, Name: "thief"}) }

func (s *story) knock(answer string) {
	s.add(Event{Kind: Knock, Name: "thief", Nodes: []string{"store.0"}, Data: answer})
}

func (s *story) tally(found, told uint64) *Event {
	return s.add(Event{Kind: Tally, Path: ration, Used: Amount{Files: found}, Counted: Amount{Files: told}, Limit: QuotaOf(ration)})
}

// grow makes a file where there is room for some more.
func (s *story) grow(room uint64, errno string) {
	used := Amount{Files: QuotaOf(ration).Files - room}
	s.add(Event{Kind: Grow, Path: ration + "/a/f", Since: s.now, Used: used, Counted: Amount{Files: 1}, Err: errno})
}

// Each is told twice, like those of TestJudge.
var operatorStories = []struct {
	promise, name string
	tell          func(s *story, bad bool)
}{
	{Auditing, "a deed is forgotten", func(s *story, bad bool) {
		s.snapshot("s").End += either(bad, 0, never)
		s.deeds()
	}},
	{Auditing, "a deed is told twice", func(s *story, bad bool) {
		s.keep(Snapshot, "s", "")
		s.deeds(slices.Repeat([]string{"create /stages/r.reel s"}, either(bad, 2, 1))...)
	}},
	{Auditing, "a refused deed is told", func(s *story, bad bool) {
		s.keep(Hold, "r-1", either(bad, "ENOENT", ""))
		s.deeds("hold /stages/r.reel r-1")
	}},
	{Auditing, "a release is forgotten", func(s *story, bad bool) {
		s.keep(Hold, "r-1", "").End += either(bad, 0, never)
		s.keep(Release, "r-1", "")
		s.deeds("hold /stages/r.reel r-1")
	}},
	{Auditing, "neither of two releases is told", func(s *story, bad bool) {
		s.keep(Hold, "r-1", "")
		s.keep(Release, "r-1", "")
		s.keep(Release, "r-1", "")
		s.deeds(either(bad, nil, []string{"release /stages/r.reel r-1"})...)
		audit := s.events[len(s.events)-1]
		audit.Names = append(audit.Names, "hold /stages/r.reel r-1")
	}},
	{Revocation, "a valid credential is refused", func(s *story, bad bool) {
		s.knock(either(bad, Refused, Admitted))
		s.revoke()
	}},
	{Revocation, "a server does not hear", func(s *story, bad bool) {
		s.revoke()
		s.now += either[Time](bad, 5, 4) * second
		s.knock(Admitted)
	}},
	{Revocation, "a server does not hear after its return", func(s *story, bad bool) {
		s.revoke()
		s.fault("cut off store", 60, "store.0")
		s.now += either[Time](bad, 80, 70) * second
		s.knock(Admitted)
	}},
	{Revocation, "a server forgets", func(s *story, bad bool) {
		s.revoke()
		s.knock(Refused)
		s.fault("kill store", 1, either(bad, "store.1", "store.0"))
		s.knock(Admitted)
	}},
	{Quotas, "a quota is forgotten", func(s *story, bad bool) {
		s.tally(0, 0).Limit = either(bad, Amount{}, QuotaOf(ration))
	}},
	{Quotas, "a count stays wrong", func(s *story, bad bool) {
		s.tally(3, 4)
		s.now += either[Time](bad, 5, 4) * second
		s.tally(3, 4)
	}},
	{Quotas, "room cannot be used", func(s *story, bad bool) { s.grow(either[uint64](bad, 1, 0), "EDQUOT") }},
	{Quotas, "a lone writer overshoots", func(s *story, bad bool) {
		s.fault("kill", 1, either(bad, "store.0", "meta.0"))
		s.grow(0, "")
	}},
	{Errors, "a refusal comes late", func(s *story, bad bool) { s.grow(0, either(bad, "EDQUOT from close", "EDQUOT")) }},
	{Progress, "a rolling restart holds up a call", func(s *story, bad bool) {
		s.fault(RollingPrefix+"meta", 10)
		s.stall(s.tally(0, 0), either[Time](bad, 5, 4))
	}},
}

func TestJudgeOperator(t *testing.T) {
	for _, c := range operatorStories {
		for _, bad := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/%s/bad=%v", c.promise, c.name, bad), func(t *testing.T) {
				s := &story{calls: map[string]int{}}
				c.tell(s, bad)
				if got, want := broken(t, s.events, Options{}), either(bad, []string{c.promise}, nil); !slices.Equal(got, want) {
					t.Errorf("broken: %v, want %v", got, want)
				}
			})
		}
	}
}
