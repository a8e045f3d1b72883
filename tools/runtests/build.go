package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// prepare builds what the options call for into scratch, and returns the jobs.
func prepare(ctx context.Context, o options, scratch string) ([]job, error) {
	packages, err := listPackages(ctx, o.packages)
	if err != nil {
		return nil, err
	}
	if o.changed != "" {
		files, err := execute(ctx, "", "git", "diff", "--name-only", "--merge-base", o.changed)
		if err != nil {
			return nil, err
		}
		packages = slices.DeleteFunc(packages, func(p testPackage) bool { return !p.hasAny(strings.Split(files, "\n")) })
	}
	built := programs(scratch)
	if err := built.buildAll(ctx, o.modes, packages); err != nil {
		return nil, err
	}
	var jobs []job
	var listing errgroup.Group
	var mu sync.Mutex
	listing.SetLimit(runtime.NumCPU())
	for _, mode := range o.modes {
		for _, p := range inModes(packages, mode) {
			listing.Go(func() error {
				found, err := p.chosenJobs(ctx, o, mode, built)
				mu.Lock()
				defer mu.Unlock()
				jobs = append(jobs, found...)
				return err
			})
		}
	}
	if err := listing.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(jobs, func(a, b job) int { return strings.Compare(a.name, b.name) })
	if o.racy {
		for i := range jobs {
			jobs[i].env = append(jobs[i].env, "REALMFS_RACY_BUGS=1")
			jobs[i].repeat = strings.Replace(jobs[i].repeat, "scripts/test", "scripts/test -racy", 1)
		}
	}
	return slices.DeleteFunc(jobs, func(j job) bool { return !slices.Contains(o.phases, j.phase) }), nil
}

func (p testPackage) chosenJobs(ctx context.Context, o options, mode string, built programs) ([]job, error) {
	unwanted := func(test string) bool { return !o.run.MatchString(test) || o.racy && !p.tests[test].racy }
	names, err := listTests(ctx, built.test(mode, p), p.dir)
	var jobs []job
	for round := range o.repeat {
		for _, j := range p.jobs(mode, built, slices.DeleteFunc(slices.Clone(names), unwanted)) {
			if mode == seeds {
				j = j.seeded(o.seed + round)
			}
			jobs = append(jobs, j)
		}
	}
	if mode == seeds && p.path == simPackage {
		jobs = append(jobs, seedJobs(built, func(test string) bool { return !unwanted(test) })...)
	}
	return jobs, err
}

// inModes returns the packages whose tests are run in any of the modes.
func inModes(packages []testPackage, modes ...string) []testPackage {
	return slices.DeleteFunc(slices.Clone(packages), func(p testPackage) bool { return !slices.ContainsFunc(modes, p.applies) })
}

// buildAll runs three builds side by side, which share no compiled package.
func (dir programs) buildAll(ctx context.Context, modes []string, packages []testPackage) error {
	chosen := func(some ...string) []testPackage {
		return inModes(packages, slices.DeleteFunc(some, func(mode string) bool { return !slices.Contains(modes, mode) })...)
	}
	var builds errgroup.Group
	builds.Go(func() error { return dir.build(ctx, plain, chosen(plain, noLeases)) })
	builds.Go(func() error { return dir.build(ctx, race, chosen(race)) })
	builds.Go(func() error { return dir.buildSeeded(ctx, chosen(seeds)) })
	return builds.Wait()
}

// buildSeeded makes the packages' test programs with the runtime of command seeds.
func (dir programs) buildSeeded(ctx context.Context, packages []testPackage) error {
	if len(packages) == 0 {
		return nil
	}
	if _, err := execute(ctx, "", "go", "build", "-buildvcs=false", "-o", dir.seeds(), simPackage+"/seeds"); err != nil {
		return err
	}
	if _, err := execute(ctx, "", dir.seeds(), "-overlay", dir.of(seeds)); err != nil {
		return err
	}
	for _, batch := range withDistinctNames(packages) {
		if err := dir.buildTests(ctx, seeds, batch, []string{allTags, "-buildvcs=false", "-overlay", dir.of(seeds, "overlay.json")}); err != nil {
			return err
		}
	}
	return nil
}

// build makes the packages' test programs, and the realmfs programs that those start.
func (dir programs) build(ctx context.Context, mode string, packages []testPackage) error {
	common, tags := []string{"-buildvcs=false", "-ldflags=-w"}, allTags
	if mode == race {
		flags, err := dir.raceFlags(ctx)
		if err != nil {
			return err
		}
		common, tags = append(common, flags...), "-tags="
	}
	batches := withDistinctNames(packages)
	if len(batches) == 0 {
		return nil
	}
	// The first and largest batch fills the cache. Builds beside it would compile the same packages again.
	if err := dir.buildTests(ctx, mode, batches[0], append([]string{tags}, common...)); err != nil {
		return err
	}
	var builds errgroup.Group
	for _, batch := range batches[1:] {
		builds.Go(func() error { return dir.buildTests(ctx, mode, batch, append([]string{tags}, common...)) })
	}
	if slices.ContainsFunc(packages, func(p testPackage) bool { return p.realClusters }) {
		for program, tags := range map[string]string{dir.realmfs(mode): "-tags=", dir.nextRealmfs(mode): "-tags=nextlevel"} {
			builds.Go(func() error {
				_, err := execute(ctx, "", slices.Concat([]string{"go", "build", tags, "-o", program}, common, []string{"./cmd/realmfs"})...)
				return err
			})
		}
	}
	return builds.Wait()
}

func (dir programs) buildTests(ctx context.Context, mode string, batch []testPackage, flags []string) error {
	into, err := os.MkdirTemp(string(dir), "new")
	if err != nil {
		return err
	}
	args := append([]string{"go", "test", "-c", "-vet=off", "-o", into + "/"}, flags...)
	if mode == seeds {
		args = append([]string{"env", "CGO_ENABLED=0"}, args...)
	}
	for _, p := range batch {
		args = append(args, p.path)
	}
	if _, err := execute(ctx, "", args...); err != nil {
		return err
	}
	for _, p := range batch {
		if err := move(filepath.Join(into, path.Base(p.path)+".test"), dir.test(mode, p)); err != nil {
			return err
		}
	}
	return nil
}

// withDistinctNames splits the packages into batches, since go test -c names a program by the end of its package's path.
func withDistinctNames(packages []testPackage) (batches [][]testPackage) {
	seen := map[string]int{}
	for _, p := range packages {
		i := seen[path.Base(p.path)]
		seen[path.Base(p.path)]++
		if i == len(batches) {
			batches = append(batches, nil)
		}
		batches[i] = append(batches[i], p)
	}
	return batches
}

func move(from, to string) error {
	if err := os.MkdirAll(filepath.Dir(to), 0o755); err != nil {
		return err
	}
	return os.Rename(from, to)
}

// listTests asks the program itself, so that no test can be overlooked.
func listTests(ctx context.Context, program, dir string) ([]string, error) {
	output, err := execute(ctx, dir, program, "-test.list=^(Test|Fuzz|Example)")
	return strings.Fields(output), err
}

// execute returns what a command prints to its standard output.
func execute(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	var output, complaints strings.Builder
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, &output, &complaints
	cmd.Env = append(os.Environ(), noSleepAtExit)
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("%.80s: %w\n%s%s", strings.Join(args, " "), err, &output, &complaints)
	}
	return output.String(), nil
}
