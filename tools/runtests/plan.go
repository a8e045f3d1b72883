package main

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	simulatedPhase = "simulated"
	realPhase      = "real"
	faultsPhase    = "faults"
)

var phases = []string{simulatedPhase, realPhase, faultsPhase}

const (
	plain    = "plain"     // Every test. Real mounts have read leases.
	noLeases = "no-leases" // The tests of real clusters again, with the mounts' default.
	race     = "race"      // The tests that need no build tag, under the race detector.
	seeds    = "seeds"     // The tests on a simulated clock, on a seeded scheduler.
)

var modes = []string{plain, noLeases, race, seeds}

// allCores is what a job asks for to have the machine to itself.
const allCores = math.MaxInt

// noSleepAtExit saves a second for each program that is built with the race detector.
const noSleepAtExit = "GORACE=atexit_sleep_ms=0"

// applies reports whether the package's tests are run in a mode. The fault tests choose their mounts' options themselves.
func (p testPackage) applies(mode string) bool {
	switch mode {
	case noLeases:
		return p.realClusters && p.path != faultsPackage
	case race:
		return p.untagged
	case seeds:
		return p.simulatedClock && !p.realClusters
	}
	return true
}

// jobs returns those for the named tests of a package's program.
func (p testPackage) jobs(mode string, built programs, names []string) (all []job) {
	for _, name := range names {
		// A bug is known to show with the options that it was found with.
		if mode != noLeases && mode != seeds || !p.tests[name].knownBugs {
			all = append(all, p.job(mode, built, name))
		}
	}
	return all
}

func (p testPackage) job(mode string, built programs, name string) job {
	pattern := "^(" + name + ")$"
	j := job{
		name:   mode + " " + p.path + " " + name,
		repeat: fmt.Sprintf("scripts/test -mode %s -run '%s' %s", mode, pattern, p.path),
		dir:    p.dir,
		args:   []string{built.test(mode, p), "-test.run=" + pattern, "-test.v=test2json", "-test.paniconexit0"},
		env:    []string{noSleepAtExit},
		isTest: true,
		limit:  15 * time.Minute,
	}
	test := p.tests[name]
	j.place = p.place(test)
	j.cores = max(j.cores, test.cores)
	switch {
	case mode == seeds: // That scheduler has one thread, and serves one simulated clock at a time.
		j.args, j.env, j.place = append(j.args, "-test.parallel=1"), append(j.env, "GOMAXPROCS=1"), place{phase: simulatedPhase, cores: 1}
	case mode == race && p.simulatedClock:
		// The race detector itself crashes if two threads fire timers of one simulated clock (https://go.dev/issue/78156).
		j.env = append(j.env, "GOMAXPROCS=1")
	case j.phase == simulatedPhase:
		j.env = append(j.env, fmt.Sprint("GOMAXPROCS=", 2*j.cores))
	}
	if test.heavy || test.knownBugs || mode == race && p.simulatedClock {
		j.limit = 45 * time.Minute
	}
	if p.realClusters {
		j.env = append(j.env, "REALMFS_TEST_BINARY="+built.realmfs(mode), "REALMFS_TEST_NEXT_BINARY="+built.nextRealmfs(mode))
	}
	if mode == noLeases {
		j.env = append(j.env, "REALMFS_READ_LEASES=") // 0 would also overrule a test that asks for leases.
	}
	return j
}

// seeded gives a job of the mode seeds its seed.
func (j job) seeded(seed int) job {
	j.env = append(j.env, fmt.Sprint("REALMFS_SEED=", seed))
	j.repeat = strings.Replace(j.repeat, " -run ", fmt.Sprintf(" -seed %d -run ", seed), 1)
	return j
}

// A place says when a job runs, and beside how much else.
type place struct {
	phase string
	group int // All jobs of one group start before any of the next.
	cores int // How many the queue sets aside for it. It is not bound to them.
}

// The first group has the simulated tests too. It keeps all cores busy, so
// the tests that judge time, which are in the other groups, start later.
const (
	parallelGroup = iota
	heavyGroup
	quietGroup
	loneFaultsGroup
	parallelFaultsGroup
)

func (p testPackage) place(test traits) place {
	switch simulated := p.simulatedClock && !p.realClusters; {
	case p.path == faultsPackage && test.parallel:
		return place{faultsPhase, parallelFaultsGroup, 8}
	case p.path == faultsPackage:
		return place{faultsPhase, loneFaultsGroup, allCores}
	case simulated && p.simulation && test.heavy:
		return place{phase: simulatedPhase, cores: 2}
	case test.heavy && test.parallel:
		return place{realPhase, heavyGroup, 4}
	case test.heavy:
		return place{realPhase, heavyGroup, 8}
	case simulated:
		return place{phase: simulatedPhase, cores: 1}
	case test.parallel:
		return place{realPhase, parallelGroup, 1}
	}
	return place{realPhase, quietGroup, 2}
}

// seedRanges are the runs of the simulation that every change must pass.
var seedRanges = []struct {
	test        string
	first, last int
	twice       bool
}{
	{"TestFaults", 1, 200, false},
	{"TestFaults", 201, 210, true},
	{"TestModel", 1, 40, false},
	{"TestRestores", 1, 40, false},
	{"TestGrowth", 1, 40, false},
	{"TestQuotas", 1, 20, false},
	{"TestLeases", 1, 40, false},
	{"TestLeasesWithoutTerms", 1, 20, false},
	{"TestOwnChanges", 1, 20, false},
	{"TestLanes", 1, 20, false},
	{"TestLargeScale", 1, 20, false},
	{"TestHolesUnderFaults", 1, 8, false},
	{"TestPins", 1, 8, false},
	{"TestRelay", 1, 8, false},
	{"TestAbsences", 1, 8, false},
	{"TestCoding", 1, 20, false},
	{"TestStandIns", 1, 20, false},
}

func seedJobs(built programs, wanted func(test string) bool) (all []job) {
	for _, r := range seedRanges {
		for seed := r.first; seed <= r.last && wanted(r.test); seed++ {
			flags := []string{"-test", r.test, "-from", strconv.Itoa(seed)}
			if r.twice {
				flags = append(flags, "-twice")
			}
			all = append(all, job{
				name:   fmt.Sprint(seeds, " ", r.test, " ", seed),
				repeat: "go run " + simPackage + "/seeds -v " + strings.Join(flags, " "),
				args:   slices.Concat([]string{built.seeds(), "-binary", built.seededSim()}, flags),
				place:  place{phase: simulatedPhase, cores: 1}, limit: 5 * time.Minute,
			})
		}
	}
	return all
}

func commandJob(command string) job {
	const cores = 4
	return job{
		name: command, repeat: command, args: []string{"bash", "-c", command}, env: []string{fmt.Sprint("GOMAXPROCS=", cores)},
		place: place{phase: simulatedPhase, cores: cores}, limit: 30 * time.Minute,
	}
}

// programs is the directory into which everything is built.
type programs string

func (dir programs) of(mode string, names ...string) string {
	if mode == noLeases {
		mode = plain
	}
	return filepath.Join(string(dir), mode, filepath.Join(names...))
}

func (dir programs) test(mode string, p testPackage) string { return dir.of(mode, p.path+".test") }
func (dir programs) realmfs(mode string) string             { return dir.of(mode, "bin", "realmfs") }
func (dir programs) nextRealmfs(mode string) string         { return dir.of(mode, "bin", "realmfs-next") }
func (dir programs) seeds() string                          { return dir.of(seeds, "seeds") }
func (dir programs) seededSim() string                      { return dir.test(seeds, testPackage{path: simPackage}) }
