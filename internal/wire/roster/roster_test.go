package roster

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func found(metas, shards, seats int) (*pb.Cluster, error) {
	return Found(strings.Split("abcdefghijklm"[:metas], ""), shards, seats)
}

func TestFound(t *testing.T) {
	for _, c := range []struct {
		metas, shards, seats int
		want                 string
	}{
		{1, 2, 0, "a[0 1 2] "},
		{3, 2, 0, "abc[0 1 2] "},
		{5, 2, 0, "abcde[0 1 2] "},
		{5, 2, 3, "abc[0 1 2] "},
		{4, 2, 0, "abc[0 1 2] "},
		{7, 2, 0, "abcde[0 1 2] "},
		{13, 2, 0, "abcde[0 2] fghij[1] "},
		{7, 2, 3, "abc[0 2] def[1] "},
		{13, 2, 3, "abc[0] def[1] ghi[2] "},
		{10, 2, 5, "abcde[0 2] fghij[1] "},
		{2, 2, 0, "1, 3, 5 or 7"},
		{6, 2, 4, "1, 3, 5 or 7"},
		{6, 2, -1, "1, 3, 5 or 7"},
		{3, 2, 5, "needs 5 to"},
	} {
		cluster, err := found(c.metas, c.shards, c.seats)
		got := ""
		for _, crew := range cluster.GetCrews() {
			got += fmt.Sprint(strings.Join(Addresses(crew), ""), crew.Groups, " ")
		}
		if err == nil && got != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v gave %q, %v", c, got, err)
		}
	}
}

func TestAnHeirDoesWithoutItsSourceOnlyOnReportsMadeAfterTheMove(t *testing.T) {
	cluster := &pb.Cluster{Version: 5, Crews: []*pb.Crew{{Groups: []uint32{0}, Seats: []*pb.Seat{
		{Address: "a", Tenure: 1}, {Address: "b", Tenure: 2}, {Address: "d", Tenure: 4, Formers: []uint64{3}, Source: "c"},
	}}}}
	for _, c := range []struct {
		version, behind uint64
		silent          time.Duration
		stranded, want  bool
	}{
		{version: 5, silent: time.Hour, want: true},
		{version: 5, stranded: true, want: true},
		{version: 5},
		{version: 4, silent: time.Hour},
		{version: 5, behind: 2, silent: time.Hour, stranded: true},
	} {
		health := Health{
			"a": {Report: &pb.MetaReport{Tenure: 1, RosterVersion: 5, Leads: []uint32{0}, Behind: c.behind}},
			"b": {Report: &pb.MetaReport{Tenure: 2, RosterVersion: c.version}},
			"c": {Silent: c.silent},
			"d": {Report: &pb.MetaReport{Recovering: true, Stranded: c.stranded}},
		}
		if changed := Settle(cluster, health); (changed != nil) != c.want {
			t.Errorf("%+v gave %v", c, changed)
		}
	}
}

// Two seats move at once if the first heir is late with a report.
func TestTwoHeirsOfDeadNodesDoNotWaitForEachOther(t *testing.T) {
	cluster := &pb.Cluster{Version: 5, Crews: []*pb.Crew{{Groups: []uint32{0}, Seats: []*pb.Seat{
		{Address: "a", Tenure: 1}, {Address: "b", Tenure: 2}, {Address: "c", Tenure: 3},
		{Address: "f", Tenure: 6, Formers: []uint64{4}, Source: "d"}, {Address: "g", Tenure: 7, Formers: []uint64{5}, Source: "e"},
	}}}}
	report := func(tenure uint64, recovering bool, leads ...uint32) Heard {
		return Heard{Report: &pb.MetaReport{Tenure: tenure, Recovering: recovering, Leads: leads, RosterVersion: 9, Behind: 0b11000}}
	}
	health := Health{
		"a": report(1, false, 0), "b": report(2, false), "c": report(3, false),
		"d": {Silent: time.Hour}, "e": {Silent: time.Hour}, "f": report(0, true), "g": report(0, true),
	}
	lagging := report(1, false, 0)
	lagging.Report.Behind |= 0b100
	for name, doubt := range map[string]Health{"behind": {"a": lagging}, "recovering": {"c": report(3, true)}, "silent": {"c": {Silent: time.Hour}}} {
		doubtful := maps.Clone(health)
		if maps.Copy(doubtful, doubt); Settle(cluster, doubtful) != nil {
			t.Errorf("an heir starts empty while a third member is %s", name)
		}
	}
	if cluster = Settle(cluster, health); cluster == nil || IsSource(cluster, "d") {
		t.Fatalf("the first heir still waits: %v", cluster)
	}
	for _, first := range []Heard{report(0, true), report(6, true)} {
		if health["f"] = first; Settle(cluster, health) != nil {
			t.Error("the second starts empty before the first has caught up")
		}
	}
	health["f"] = report(6, false)
	if cluster = Settle(Settle(cluster, health), health); cluster == nil || IsSource(cluster, "e") {
		t.Errorf("the second heir still waits: %v", cluster)
	}
}

// Each letter is one node: up, leading, recovering, with an earlier tenure, silent or dead,
// or a spare that has begun to copy the third seat, or has done so. The first that is up leads
// all groups. To it a node that is given as "t" trails.
func TestR15ASeatMovesOnlyWhenTheRestCanMakeUpForIt(t *testing.T) {
	for _, c := range []struct {
		seats         int
		nodes, drains string
		want          string
	}{
		{3, "uuuu", "", ""},
		{3, "usuu", "", ""},
		{3, "uduu", "", "b to d"},
		{3, "udus", "", ""},
		{3, "uduu", "d", ""},
		{3, "sduu", "", ""},
		{3, "rduu", "", ""},
		{3, "eduu", "", ""},
		{3, "dduuu", "", ""},
		{3, "uuuu", "c", ""},
		{3, "uuub", "c", ""},
		{3, "uuuc", "c", "c to d"},
		{3, "uuuuc", "c", "c to e"},
		{3, "uulc", "c", ""},
		{3, "uulc", "a b c", "c to d"},
		{3, "uusc", "c", ""},
		{3, "uudu", "c", "c to d"},
		{3, "suuc", "c", ""},
		{3, "utdu", "c", ""},
		{3, "udtu", "", ""},
		{5, "udtuuu", "", "b to f"},
		{5, "dduuuuu", "", "a to f"},
		{5, "rduuuuu", "", ""},
		{5, "ddduuuu", "", ""},
	} {
		cluster, _ := found(len(c.nodes), 1, c.seats)
		cluster.Draining = strings.Fields(c.drains)
		health := Health{}
		for i, address := range cluster.Metas {
			report := &pb.MetaReport{Tenure: Tenure(cluster, address), Recovering: c.nodes[i] == 'r'}
			if i == strings.Index(c.nodes, "u") {
				report.Leads = []uint32{0, 1}
				if trails := strings.Index(c.nodes, "t"); trails >= 0 {
					report.Behind = 1 << trails
				}
			}
			switch c.nodes[i] {
			case 'l':
				report.Leads = []uint32{1}
			case 'e':
				report.Tenure = 0
			case 'b', 'c':
				report.Copying, report.Copied = Tenure(cluster, "c"), c.nodes[i] == 'c'
			}
			health[address] = Heard{Report: report, Silent: map[byte]time.Duration{'s': 5 * time.Second, 'd': time.Hour}[c.nodes[i]]}
		}
		got := ""
		if changed, from, to := Replace(cluster, health, time.Minute); changed != nil && Check(changed) == nil {
			got = from + " to " + to
		}
		if got != c.want {
			t.Errorf("%+v gave %q", c, got)
		}
	}
}
