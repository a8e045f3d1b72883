// Runtests builds each test program once, and runs every test in a process of
// its own, as many at once as the cores allow. Use it through scripts/test.
//
// There are three phases:
//
//	simulated  tests on a simulated clock, which only need processor time
//	real       tests of real processes, which mostly wait, and some of which judge time
//	faults     the fault tests, with the machine to themselves
//
// The first shares the machine with those tests of the second that expect company.
//
// Unlike go test, it fails if a test was skipped.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	phases, modes []string
	run           *regexp.Regexp
	also          []string
	changed       string
	repeat, seed  int
	racy, record  bool
	packages      []string
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if os.Args[0] == guardName {
		os.Exit(guard(ctx, os.Args[1:]))
	}
	results := newReport(os.Stdout)
	if err := run(ctx, parseFlags(), results); err != nil {
		results.add(result{job: job{name: "runtests"}, err: err})
	}
	if !results.finish() {
		os.Exit(1)
	}
}

func parseFlags() options {
	o := options{phases: phases, modes: []string{plain, noLeases}, run: regexp.MustCompile("")}
	flag.Func("phase", "run only these `PHASES`, of "+strings.Join(phases, ","), someOf(phases, &o.phases))
	flag.Func("mode", "run the tests in these `MODES`, of "+strings.Join(modes, ",")+" (default "+strings.Join(o.modes, ",")+")", someOf(modes, &o.modes))
	flag.Func("run", "run only the top-level tests that match this `REGEXP`", func(text string) (err error) {
		o.run, err = regexp.Compile(text)
		return err
	})
	flag.Func("also", "run this shell `COMMAND` while the tests are built; may be repeated", func(command string) error {
		o.also = append(o.also, command)
		return nil
	})
	flag.StringVar(&o.changed, "changed", "", "run only the packages that have changed since this branch left `COMMIT`")
	flag.IntVar(&o.repeat, "repeat", 1, "run each test `N` times, in the mode seeds with the next seed each time")
	flag.IntVar(&o.seed, "seed", 1, "the first `SEED` of the mode seeds")
	flag.BoolVar(&o.racy, "racy", false, "try the known bugs that show only when the timing allows, and run only the files that have some")
	flag.BoolVar(&o.record, "record", false, "write the times into "+timesFile+", by which later runs start the slowest first")
	flag.Usage = func() {
		fmt.Fprintln(flag.CommandLine.Output(), "usage: scripts/test [FLAGS] [PACKAGES]")
		flag.PrintDefaults()
	}
	flag.Parse()
	if o.packages = flag.Args(); len(o.packages) == 0 {
		o.packages = []string{"./..."}
	}
	return o
}

// someOf returns a parser for a list of choices, with commas between them.
func someOf(all []string, chosen *[]string) func(string) error {
	return func(list string) error {
		*chosen = strings.Split(list, ",")
		for _, choice := range *chosen {
			if !slices.Contains(all, choice) {
				return fmt.Errorf("%q is none of %s", choice, strings.Join(all, ", "))
			}
		}
		return nil
	}
}

func run(ctx context.Context, o options, results *report) error {
	recorded, err := readTimes(timesFile)
	if err != nil {
		return err
	}
	scratch, err := makeScratch("")
	if err != nil {
		return err
	}
	defer removeScratch(scratch)

	var unbuilt error
	var building time.Duration
	jobs := func(start func(job) bool) {
		for _, command := range o.also {
			if slices.Contains(o.phases, simulatedPhase) && !start(commandJob(command)) {
				return
			}
		}
		began := time.Now()
		var tests []job
		tests, unbuilt = prepare(ctx, o, scratch)
		building = time.Since(began)
		fmt.Printf("== %d jobs on %d cores, after %.0f s of building\n", len(tests), runtime.NumCPU(), building.Seconds())
		recorded.arrange(tests)
		slices.Values(tests)(start)
	}
	spans, kept := newSpans(), new(evidence)
	for r := range runQueue(ctx, jobs, runtime.NumCPU(), func(j job) result { return j.run(ctx, scratch) }) {
		r.kept = kept.take(r, ctx.Err() == nil)
		if ctx.Err() == nil {
			results.add(r)
			recorded.note(r)
			spans.add(r)
		}
	}
	if unbuilt != nil {
		return unbuilt
	}
	if len(spans.byPhase) == 0 && ctx.Err() == nil {
		return errors.New("no test matches")
	}
	results.times = fmt.Sprintf("== building took %.0f s\n%v", building.Seconds(), spans)
	if o.record {
		err = recorded.write(timesFile)
	}
	return errors.Join(err, context.Cause(ctx))
}
