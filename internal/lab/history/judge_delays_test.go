package history

import (
	"testing"
	"time"
)

func TestTheReportNamesTheLongestWaitWithinItsLimit(t *testing.T) {
	s := &story{calls: map[string]int{}}
	s.open("a", 1)
	slow := s.write("a", 1, 10)
	slow.End += 2 * second
	s.now = slow.End
	s.close("a", 1)
	report, err := Judge(s.events, Options{})
	if err != nil || len(report.Violations) > 0 {
		t.Fatal(report, err)
	}
	var sum Report
	sum.Add(report)
	if want := (Wait{3 * time.Second, slow.String()}); sum.CalmWait != want || sum.MinorityWait != want {
		t.Errorf("got %v and %v, want %v", sum.CalmWait, sum.MinorityWait, want)
	}
}
