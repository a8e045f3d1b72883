// Seeds runs the simulation's tests over a range of seeds, one process each, on
// a Go runtime whose scheduler follows the seed. The same commit, toolchain and
// seed give the same run, message for message.
//
//	go run ./internal/lab/sim/seeds -count 10000     # look for failures
//	go run ./internal/lab/sim/seeds -from 4711 -v    # replay one, with its log
//	go run ./internal/lab/sim/seeds -count 20 -twice # show that runs repeat
package main

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const simPackage = "github.com/realmfs/realmfs/internal/lab/sim"

type options struct {
	from, count     uint64
	jobs            int
	test            string
	overlay, binary string
	twice, verbose  bool
}

func main() {
	var o options
	flag.Uint64Var(&o.from, "from", 1, "the first seed")
	flag.Uint64Var(&o.count, "count", 1, "how many seeds")
	flag.IntVar(&o.jobs, "jobs", runtime.GOMAXPROCS(0), "how many to run at once")
	flag.StringVar(&o.test, "test", "TestFaults", "TestFaults, TestModel, TestRelay, TestRestores, TestGrowth, TestStandIns, TestQuotas, TestLeases, TestLeasesWithoutTerms, TestOwnChanges, TestLanes, TestLargeScale, TestHoles, TestHolesUnderFaults, TestIndexElsewhere, TestRecoveries, TestBackups, TestCoding, TestCodedBackups, TestCodedRecoveries, TestStoreChanges, TestAbsences or TestNearlyFullStores")
	flag.BoolVar(&o.twice, "twice", false, "run each seed twice, and fail unless the traces are the same")
	flag.BoolVar(&o.verbose, "v", false, "print each run's operations, faults and server logs")
	flag.StringVar(&o.overlay, "overlay", "", "only write overlay.json, for go build -overlay, and the runtime's edited files into this `DIR`")
	flag.StringVar(&o.binary, "binary", "", "run this `FILE`, which was built with the overlay")
	flag.Parse()
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "seeds:", err)
		os.Exit(1)
	}
}

func run(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp("", "realmfs-seeds")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if o.overlay != "" {
		_, err := writeOverlay(o.overlay)
		return err
	}
	if o.binary == "" {
		o.binary = filepath.Join(dir, "sim.test")
		if err := build(ctx, dir, o.binary); err != nil {
			return err
		}
	}

	start, all := time.Now(), tally{counts: map[string]int{}}
	var jobs errgroup.Group
	jobs.SetLimit(max(o.jobs, 1))
	for seed := o.from; seed < o.from+o.count && ctx.Err() == nil; seed++ {
		jobs.Go(func() error {
			output, err := o.check(ctx, seed)
			if ctx.Err() == nil {
				all.add(o, seed, output, err)
			}
			return ctx.Err()
		})
	}
	interrupted := jobs.Wait()
	for _, name := range slices.Sorted(maps.Keys(all.counts)) {
		fmt.Printf("%10d %s\n", all.counts[name], name)
	}
	fmt.Printf("%s: %d seeds passed and %d failed in %v\n", o.test, all.passed, len(all.failed), time.Since(start).Round(time.Second))
	if len(all.failed) > 0 {
		slices.Sort(all.failed)
		return fmt.Errorf("failed: %v\nreplay one with: go run ./internal/lab/sim/seeds -test %s -from %d -v", all.failed, o.test, all.failed[0])
	}
	return interrupted
}

func build(ctx context.Context, dir, binary string) error {
	overlay, err := writeOverlay(dir)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, simPackage)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("building the simulation: %w\n%s", err, output)
	}
	return nil
}

var (
	traceLine = regexp.MustCompile(`\ntrace [0-9a-f]+\n`)
	logLine   = regexp.MustCompile(`^(time=| *\d+\.\d{6} )`)
	countLine = regexp.MustCompile(`^count (\d+) (.+)`)
)

// check runs one seed. The second of two runs collects garbage much more often,
// so that equal traces don't come from equal luck.
func (o options) check(ctx context.Context, seed uint64) (string, error) {
	output, err := o.once(ctx, seed, "GOGC=400")
	if err != nil || !o.twice {
		return output, err
	}
	again, err := o.once(ctx, seed, "GOGC=40")
	if first, second := traceLine.FindString(output), traceLine.FindString(again); err == nil && first != second {
		err = fmt.Errorf("the runs differ: %q, then %q", first, second)
	}
	return again, err
}

// once always asks for the log, since logging takes locks and so changes the schedule.
func (o options) once(ctx context.Context, seed uint64, collector string) (string, error) {
	command := exec.CommandContext(ctx, o.binary, "-test.run=^"+o.test+"$", "-test.timeout=1m", "-seeded", "-log")
	command.Env = append(os.Environ(), "GOMAXPROCS=1", collector, fmt.Sprint("REALMFS_SEED=", seed))
	output, err := command.CombinedOutput()
	if err == nil && !traceLine.Match(output) {
		err = fmt.Errorf("%s is not a seeded test", o.test)
	}
	return string(output), err
}

// tally adds up what the runs report.
type tally struct {
	mu     sync.Mutex
	passed int
	failed []uint64
	counts map[string]int
}

func (t *tally) add(o options, seed uint64, output string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var rest strings.Builder
	for line := range strings.Lines(output) {
		if match := countLine.FindStringSubmatch(line); match != nil {
			n, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
			t.counts[match[2]] += n
		} else {
			rest.WriteString(line)
		}
	}
	output = rest.String()
	if o.verbose {
		fmt.Println(strings.TrimSpace(output))
	}
	if err == nil {
		t.passed++
		return
	}
	t.failed = append(t.failed, seed)
	lines := slices.DeleteFunc(strings.FieldsFunc(output, func(r rune) bool { return r == '\n' }), logLine.MatchString)
	fmt.Printf("seed %d: %v\n\t%s\n", seed, err, strings.Join(lines[:min(len(lines), 8)], "\n\t"))
}
