package history

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

func (s *story) inScenario(e Event) *Event {
	e.Area = "s" + ScenarioArea
	return s.add(e)
}

var scenarioStories = []tale{
	{"S50", "an answer is wrong", func(s *story, bad bool) {
		s.inScenario(Event{Kind: Peek, Promise: "S50", Want: []string{"later"}, Data: either(bad, "old", "later")})
	}},
	{"S7", "a call that must be refused succeeds", func(s *story, bad bool) {
		s.inScenario(Event{Kind: Peek, Promise: "S7", Want: []string{"EACCES"}, Err: either(bad, "", "EACCES")})
	}},
	{Errors, "an error has no fault", func(s *story, bad bool) {
		s.fault(OperatorFence, 3, either(bad, "mount.0", "mount.2"))
		s.inScenario(Event{Kind: Peek, Promise: "S7", Want: []string{"EACCES"}, Err: "EIO"})
	}},
	{"S49", "a flush misses a reachable writer", func(s *story, bad bool) {
		s.fault("pause mount", 3, either(bad, "mount.1", "mount.0"))
		s.inScenario(Event{Kind: Review, Promise: "S49", Want: []string{"new"}, Data: "old", Flushed: "mount.0"})
	}},
	{"P5", "a call waits for a mount that has not written there", func(s *story, bad bool) {
		s.fault(LongPause, 45, either(bad, "mount.1", "mount.0"))
		s.stall(s.inScenario(Event{Kind: Save, Nodes: []string{"mount.0"}}), 30)
	}},
	{Errors, "an id is refused without a recovery", func(s *story, bad bool) {
		s.fault(either(bad, "power cut of a crew", ForcedRecovery), 3, "meta.0")
		s.inScenario(Event{Kind: Rollback, ID: "id", Err: errnoOldID})
	}},
	{Auditing, "a rollback is made twice under one id", func(s *story, bad bool) {
		s.inScenario(Event{Kind: Rollback, Name: "old", ID: "id"})
		s.inScenario(Event{Kind: Rollback, Name: "old", ID: "id"})
		s.add(Event{Kind: Deeds, Names: slices.Repeat([]string{"rollback /" + StagesDir + "/s" + ScenarioArea + " old"}, either(bad, 2, 1))})
	}},
	{Auditing, "a snapshot that no call took is outside the commands' directory", func(s *story, bad bool) {
		s.add(Event{Kind: Deeds, Names: []string{"create /" + StagesDir + "/s" + ScenarioArea + "/" + either(bad, "lib", CommandsDir) + "/to copy"}})
	}},
	{Progress, "a slow step is not a mirror", func(s *story, bad bool) {
		s.stall(s.inScenario(Event{Kind: either(bad, Task, Mirror)}), 6)
	}},
	{Errors, "a task fails though its mount was not fenced while it ran", func(s *story, bad bool) {
		began := s.now + 1
		s.fault(OperatorFence, 3, "mount.2")
		s.now += 30 * second
		s.inScenario(Event{Kind: Task, Err: TaskFailed, Opened: either(bad, s.now, began)})
	}},
	{"S10", "an answer is late without a fault", func(s *story, bad bool) {
		s.fault("pause", 3, either(bad, "mount.1", "meta.0"))
		s.inScenario(Event{Kind: Chmod, Promise: "S10", Want: []string{"allowed"}, Data: "refused", Calm: true})
	}},
	{Backups, "a restored backup lacks a confirmed write", func(s *story, bad bool) {
		s.saved("a")
		s.write("a", 1, 20)
		if closing := s.close("a", 1); !bad {
			closing.End += 2 * second
		}
		s.add(Event{Kind: Audit, Mount: Restored, Path: ".", Entries: tree("a.f1=2<10")})
	}},
	{Backups, "a restored backup lacks a snapshot", func(s *story, bad bool) {
		s.snapshot("s")
		s.add(Event{Kind: List, Mount: Restored, Path: ".", Names: either(bad, nil, []string{"s"})})
	}},
	{"S48", "a lock file does not guard its counter", func(s *story, bad bool) {
		s.add(Event{Kind: Increment, Promise: "S48", Offset: 1})
		s.add(Event{Kind: Increment, Promise: "S48", Offset: either(bad, 1, 2)})
	}},
}

func TestJudgeScenarios(t *testing.T) { tellTwice(t, scenarioStories) }

func TestOneViolationBreaksItsPromiseAndNoOther(t *testing.T) {
	var reports []*Report
	for _, seconds := range []Time{0, 6, 0} {
		s := &story{calls: map[string]int{}}
		s.fault(LongPause, 45, "mount.0")
		s.stall(s.snapshot("s"), seconds)
		s.inScenario(Event{Kind: Peek, Promise: "S50", Want: []string{""}})
		report, err := Judge(s.events, Options{})
		if err != nil {
			t.Fatal(err)
		}
		reports = append(reports, report)
	}
	reports[0].Violations = []Violation{{Breaks: []string{"Y3"}}}
	if got, want := Verdicts(reports), []Verdict{{"B6", 2, 1}, {"S50", 3, 0}, {"Y2", 2, 1}, {"Y3", 0, 1}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAnErrorBreaksThePromiseThatDemandedAnAnswer(t *testing.T) {
	s := &story{}
	s.inScenario(Event{Kind: Peek, Promise: "S50", Want: []string{"old"}, Err: "ENOENT"})
	if report, err := Judge(s.events, Options{}); err != nil || !slices.Contains(report.Broken(), "S50") {
		t.Errorf("got %v, %v", report, err)
	}
}

func TestEveryRuleCountsAgainstListedPromises(t *testing.T) {
	list, err := os.ReadFile("../../../docs/promises.md")
	if err != nil {
		t.Fatal(err)
	}
	ids := slices.Concat(slices.Collect(maps.Values(promisesOfRules())), slices.Collect(maps.Values(evidence())))
	for _, c := range slices.Concat(areaStories, scenarioStories, soloStories, roamerStories, stories) {
		s := &story{calls: map[string]int{}}
		c.tell(s, true)
		report, err := Judge(s.events, Options{Roamers: true})
		if err != nil {
			t.Fatal(err)
		}
		ids = append(ids, report.Broken()...)
	}
	for id := range strings.FieldsSeq(strings.Join(ids, " ")) {
		if !strings.Contains(string(list), "\n| "+id+" | ") {
			t.Errorf("docs/promises.md has no promise %s", id)
		}
	}
}
