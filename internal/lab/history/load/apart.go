package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

// Part is a workload that runs on one mount in a process of its own.
type Part struct {
	Workload string
	Mount    string
}

// apart has the jobs of each such workload. A page fault that waits for a silent mount stops
// a whole Go process, and a child closes every descriptor of its parent, not only one writer's.
func apart(config Config) map[string][]job {
	jobs := map[string][]job{
		"mappings": {mapFile},
		"children": {parentWriter, retire, clearAreas},
	}
	if config.Scenarios {
		jobs["scenarios"] = slices.Repeat([]job{playing(scenarios(), 2*pace)}, 2)
		jobs["mapped-scenarios"] = []job{playing(mappedScenarios(), 10*pace)}
		jobs["counters"] = []job{incrementGuarded}
	}
	if config.Tasks {
		jobs["pins"] = []job{playing(pinScenarios(), 2*pace)}
		jobs["renders"] = []job{playing([]func(*scenario){pinAndRender}, pace)} // So that most faults meet one.
		jobs["runs"] = []job{playing(cacheScenarios(), 2*pace)}
	}
	if config.Features {
		jobs["features"] = slices.Repeat([]job{playing(featureScenarios(), 2*pace)}, 2)
		jobs["commands"] = []job{playing(commandScenarios(), 2*pace)}
	}
	return jobs
}

// startParts starts a process for each workload and mount. The load must have no file open yet.
// The function that it returns waits for them, which end when ctx does.
func (l *load) startParts(ctx context.Context) (wait func() error, err error) {
	var waits []func() error
	wait = func() (err error) {
		for _, each := range waits {
			err = errors.Join(err, each())
		}
		return err
	}
	for workload := range apart(l.Config) {
		for _, m := range l.mounts {
			each, err := l.StartPart(ctx, Part{workload, m.Name})
			if err != nil {
				return wait, fmt.Errorf("start the %s of %s: %w", workload, m.Name, err)
			}
			waits = append(waits, each)
		}
	}
	return wait, nil
}

// RunPart is Run for a process that Config.StartPart has started.
func RunPart(ctx context.Context, config Config, part Part) error {
	l := newLoad(config)
	i := slices.IndexFunc(l.mounts, func(m *mount) bool { return m.Name == part.Mount })
	jobs := apart(Config{Scenarios: true, Tasks: true, Features: true})[part.Workload]
	if i < 0 || jobs == nil {
		return fmt.Errorf("the load has no %s on %s", part.Workload, part.Mount)
	}
	var workers sync.WaitGroup
	for k, job := range jobs {
		random := rand.New(rand.NewPCG(config.Seed, uint64(i+1)<<32|uint64(k)))
		workers.Go(func() { l.mounts[i].repeat(ctx, job, random) })
	}
	workers.Wait()
	for _, m := range l.mounts {
		m.detach()
	}
	return nil
}
