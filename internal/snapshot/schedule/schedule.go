// Package schedule takes snapshots by the clock, and lets old ones expire.
//
// The timeline stores the schedules, and its leader runs a Clock. Time is cut into
// slots of a schedule's period. In each, every directory that matches gets a
// snapshot, unless it has one from that slot. So all that a new leader must know is
// in the snapshots themselves: it takes none twice, and does not make up for slots
// that passed while there was no leader.
//
// A schedule deletes only snapshots that it took, and never one that is held. It lets
// one expire only when every shard has applied the one that takes its place.
package schedule

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/glob"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// Max is how many schedules a cluster may have.
	Max = 256
	// MaxPattern is the length of the longest pattern.
	MaxPattern = 1024

	// minEvery is the resolution of the snapshots' names.
	minEvery = time.Second
	maxEvery = 366 * day
	maxKept  = 10_000
	day      = 24 * time.Hour
)

var soundName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$`)

// shellsOnly matches the patterns of shells that a schedule would take for something narrower: ** for any depth,
// {a,b} and {1..9}, and the likes of @(a|b).
var (
	shellsOnly = regexp.MustCompile(`\*\*|\{.*(,|\.\.).*\}|[?*+@!]\(.*\)`)
	escaped    = regexp.MustCompile(`\\.`)
)

// Check returns what is wrong with a new schedule, in words for its author.
func Check(s *pb.Schedule) error {
	switch every := time.Duration(s.GetEveryNanoseconds()); {
	case every < minEvery || every > maxEvery:
		return fmt.Errorf("the period must be from a second to a year, not %v", every)
	case s.Name != "" && !soundName.MatchString(s.Name):
		return errors.New(`a schedule's name is up to 40 letters, digits, ".", "-" and "_", and starts with a letter or a digit`)
	case s.Last == 0:
		return errors.New("it must keep at least the last snapshot")
	case max(s.Last, s.Hourly, s.Daily) > maxKept:
		return fmt.Errorf("it can keep at most %d snapshots of each kind", maxKept)
	case len(s.Pattern) > MaxPattern:
		return fmt.Errorf("a pattern may have %d bytes", MaxPattern)
	}
	for _, part := range parts(s) {
		if glob.Check(part) != nil || realm.CheckName([]byte(part)) != 0 {
			return fmt.Errorf("%q is not a pattern for a directory's name", part)
		}
		if found := shellsOnly.FindString(escaped.ReplaceAllString(part, "_")); found != "" {
			return fmt.Errorf("%q does not mean here what it does in a shell: a pattern has only *, ? and [...], "+
				"and each * stays within one name, so add a schedule for each depth or choice", found)
		}
	}
	return nil
}

// Matches reports whether one part of a pattern picks a name. As in a shell, a
// wildcard does not match a leading dot.
func Matches(part, name string) bool {
	return glob.Match(part, name) && (name[0] != '.' || part[0] == '.')
}

func parts(s *pb.Schedule) []string {
	if len(s.Pattern) == 0 {
		return nil
	}
	return strings.Split(string(s.Pattern), "/")
}

// expired returns which of a directory's snapshots, given oldest first, the schedule
// no longer wants. Behind the last few it keeps the first of each hour, and behind
// those the first of each day (UTC). It is the first, since that never changes as
// time goes on. Hours and days without a snapshot do not count, so a pause costs none.
func expired(s *pb.Schedule, taken []*pb.Snapshot) []*pb.Snapshot {
	opensHour, opensDay := firsts(taken, time.Hour), firsts(taken, day)
	var unwanted []*pb.Snapshot
	last, hourly, daily := s.Last, s.Hourly, s.Daily
	for i, snapshot := range slices.Backward(taken) {
		switch {
		case last > 0:
			last--
		case hourly > 0 && opensHour[i]:
			hourly--
		case daily > 0 && opensDay[i]:
			daily--
		case snapshot.Hold == nil:
			unwanted = append(unwanted, snapshot)
		}
	}
	return unwanted
}

// firsts tells which snapshots are the first of their period. Their times are by the leaders' clocks, and so need not be in order.
func firsts(taken []*pb.Snapshot, period time.Duration) []bool {
	first, seen := make([]bool, len(taken)), map[int64]bool{}
	for i, snapshot := range taken {
		number := snapshot.Created / int64(period)
		first[i], seen[number] = !seen[number], true
	}
	return first
}
