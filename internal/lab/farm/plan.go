// Package farm loads a cluster as a whole render farm would: thousands of client
// processes, on any number of machines, that never talk to each other. Each works
// out its part from one [Plan] and the wall clock, and writes two kinds of file:
// a record of its calls for package history to judge, and how long its operations
// took from when they were due. [Check] merges them.
//
// The judge's work grows as writers times snapshots, so the clients are dealt out
// to many small trees, which it judges one by one:
//
//	ROOT/seqK/...   the directories of history.Dirs, shared by ten clients
//	ROOT/assets     written by the first client, and read by all
//	ROOT/job        a bench.Job, whose tasks check their own answers
//
// A snapshot of ROOT counts as one of every tree.
package farm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/realmfs/realmfs/internal/lab/bench"
	"github.com/realmfs/realmfs/internal/lab/history"
	"github.com/realmfs/realmfs/internal/wire"
)

const (
	clientsPerTree = 10
	hotAssets      = 64
	// A snapshot that is not kept is read after reviewAfter, and deleted after deleteAfter.
	reviewAfter = time.Second
	deleteAfter = 10 * time.Second
	// pauseLead puts a pause between the writes of a pulse and its snapshot.
	pauseLead = 50 * time.Millisecond
	// recovery is how long a client that was paused is left alone afterwards.
	recovery = 3 * time.Second
)

// Plan is what all the processes of one run must agree on.
type Plan struct {
	Seed    uint64
	Start   time.Time // Of the first phase. The clients get ready before it.
	Root    string    // A directory that does not exist yet.
	Clients int
	// MountEvery makes one client in so many a FUSE mount, with a process that uses it.
	MountEvery int
	Size       int64 // Of a frame, and of an asset.
	Chunk      int64 // The most that one write has, or 0 for a whole frame.
	Lanes      int   // How many saves one client may have under way.
	Mix        []string
	Job        bench.Job
	Phases     []Phase
}

// Phase is a stretch of the schedule. Rates are a second, over all clients.
type Phase struct {
	Name string
	For  time.Duration

	Saves, Reads, Snapshots, Tasks float64
	Saturate                       bool  // Every lane saves as fast as it can.
	Size                           int64 // Of its frames, if not the plan's.

	Burst  int  // So many snapshots are requested as it begins, and kept.
	Launch int  // Every client reads the same so many new assets as it begins.
	Task   bool // Every client runs a task of the job as it begins.
	Only   int  // Or only so many do, spread evenly over the machines.
	Pin    bool // Its tasks are pinned.
	// With Publish, the job's catalog gets a new file just before it begins.
	Publish bool

	// At each multiple of Pulse, every client has just written to a file that it holds
	// open, and not confirmed that. With Whole, a snapshot of the root is taken then.
	Pulse time.Duration
	Whole bool
	// With Republish, clients write nothing at a pulse. They have all just read one asset,
	// the first client replaces it, and they read it again.
	Republish bool
	Pause     int // So many clients are stopped, from just before the first pulse to the end.
}

// PhaseHelp explains what ParsePhase takes.
const PhaseHelp = `A phase is NAME,for=DURATION and any of these. Rates are a second, over all clients.

  saves=RATE      save frames; saves=max keeps every lane of every client busy
  size=BYTES      of these frames, in place of --size
  reads=RATE      open and read an asset
  snapshots=RATE  snapshot a shot, read that on another client, and delete it
  burst=N         request N snapshots at one instant, and keep them
  launch=N        all clients read the same N new assets at one instant
  task=true       all clients run a render task at one instant (see --libraries and after)
  only=N          or only N of them do
  tasks=RATE      run such tasks at random times
  pin=true        tasks run as under 'realmfs pin'
  publish=true    the job's --catalog gets a new file just before the phase
  pulse=DURATION  this often, all clients hold writes that they have not confirmed
  whole=true      and the whole farm's directory is then snapshotted
  republish=true  or instead, all have just read an asset, which is then replaced
  pause=N         and N clients are stopped, from the first pulse to the phase's end`

// ParsePhase reads a phase such as "peak,for=1m,saves=700".
func ParsePhase(text string) (p Phase, err error) {
	parts := strings.Split(text, ",")
	p.Name = parts[0]
	rates := map[string]*float64{"saves": &p.Saves, "reads": &p.Reads, "snapshots": &p.Snapshots, "tasks": &p.Tasks}
	counts := map[string]*int{"burst": &p.Burst, "launch": &p.Launch, "pause": &p.Pause, "only": &p.Only}
	switches := map[string]*bool{"whole": &p.Whole, "task": &p.Task, "pin": &p.Pin, "republish": &p.Republish, "publish": &p.Publish}
	times := map[string]*time.Duration{"for": &p.For, "pulse": &p.Pulse}
	for _, part := range parts[1:] {
		switch key, value, _ := strings.Cut(part, "="); {
		case part == "saves=max":
			p.Saturate = true
		case key == "size":
			p.Size, err = strconv.ParseInt(value, 10, 64)
		case switches[key] != nil:
			*switches[key], err = strconv.ParseBool(value)
		case rates[key] != nil:
			*rates[key], err = strconv.ParseFloat(value, 64)
		case counts[key] != nil:
			*counts[key], err = strconv.Atoi(value)
		case times[key] != nil:
			*times[key], err = time.ParseDuration(value)
		default:
			err = errors.New("there is no such setting")
		}
		if err != nil {
			return p, fmt.Errorf("%q in the phase %q: %w", part, text, err)
		}
	}
	return p, nil
}

// Validate returns why a plan cannot be carried out, or nil.
func (p *Plan) Validate() error {
	if p.Clients < 1 || p.Lanes < 1 || p.MountEvery < 0 || !isFrameSize(p.Size) || len(p.Phases)*len(p.Mix) == 0 {
		return errors.New("a farm needs a client, a lane, a phase, a way to save, and frames of 32 bytes to 64 MiB")
	}
	if p.Chunk != 0 && !isFrameSize(p.Chunk) {
		return errors.New("a write must have 32 bytes to 64 MiB")
	}
	for _, way := range p.Mix {
		if ways[way] == nil {
			return fmt.Errorf("%q is not a way to save: choose from %s", way, Ways)
		}
	}
	for _, phase := range p.Phases {
		switch sum := phase.Saves + phase.Reads + phase.Snapshots + phase.Tasks; {
		case phase.For <= 0 || min(phase.Saves, phase.Reads, phase.Snapshots, phase.Tasks) < 0 || math.IsNaN(sum) || sum > 1e7 ||
			min(phase.Burst, phase.Launch, phase.Pause, phase.Only) < 0 || phase.Size != 0 && !isFrameSize(phase.Size):
			return fmt.Errorf("the phase %s needs a length, and rates and counts that make sense", phase.Name)
		case phase.Pulse == 0 && (phase.Whole || phase.Republish || phase.Pause > 0), phase.Pulse != 0 && (phase.Pulse < 2*time.Second || phase.Pulse >= phase.For):
			return fmt.Errorf("in the phase %s, whole, republish and pause need a pulse, of at least 2s and shorter than the phase", phase.Name)
		case phase.Republish && (phase.Whole || phase.Pause > 0 && phase.For-phase.Pulse > longestExcused):
			return fmt.Errorf("the phase %s republishes, so it cannot have whole, or a pause of over %v", phase.Name, longestExcused)
		case phase.Pin && !phase.Task && phase.Tasks == 0, phase.Only > 0 && !phase.Task, phase.Publish && p.Job.Catalog == 0:
			return fmt.Errorf("in the phase %s, pin needs task or tasks, only needs task, and publish needs a --catalog", phase.Name)
		case phase.Pause > p.Clients/2:
			return fmt.Errorf("the phase %s pauses more than half of the clients", phase.Name)
		}
	}
	if p.hasTasks() {
		return p.Job.Validate()
	}
	return nil
}

func isFrameSize(size int64) bool { return size >= 2*history.CellSize && size <= 64<<20 }

// ReadPlan reads the plan that Load left in a directory.
func ReadPlan(dir string) (*Plan, error) {
	text, err := os.ReadFile(path.Join(dir, planFile))
	if err != nil {
		return nil, err
	}
	plan := new(Plan)
	if err := json.Unmarshal(text, plan); err != nil {
		return nil, fmt.Errorf("the plan in %s: %w", dir, err)
	}
	return plan, plan.Validate()
}

// write replaces the plan in a directory at one stroke.
func (p *Plan) write(dir string) error {
	text, _ := json.Marshal(p) // Validate has refused the numbers that JSON lacks.
	name := path.Join(dir, planFile)
	if err := os.WriteFile(name+".new", text, 0o644); err != nil {
		return err
	}
	return os.Rename(name+".new", name)
}

// awaitStart returns the plan in a directory once it has a start.
func awaitStart(ctx context.Context, dir string) (*Plan, error) {
	for {
		if plan, err := ReadPlan(dir); err != nil || !plan.Start.IsZero() {
			return plan, err
		}
		if err := wire.Sleep(ctx, lookEvery); err != nil {
			return nil, err
		}
	}
}

// begin returns when a phase begins, or with their number, when the last ends.
func (p *Plan) begin(phase int) time.Time {
	at := p.Start
	for _, earlier := range p.Phases[:phase] {
		at = at.Add(earlier.For)
	}
	return at
}

func (p *Plan) end() time.Time { return p.begin(len(p.Phases)) }

// pulses leaves a second after the last, in which its effect is measured.
func (p *Plan) pulses(phase int) (all []time.Time) {
	every := p.Phases[phase].Pulse
	for at := every; every > 0 && at+time.Second < p.Phases[phase].For; at += every {
		all = append(all, p.begin(phase).Add(at))
	}
	return all
}

// Neighbouring clients, which share a machine, are in different trees.
func (p *Plan) trees() int              { return (p.Clients + clientsPerTree - 1) / clientsPerTree }
func (p *Plan) treeOf(client int) int   { return client % p.trees() }
func (p *Plan) memberOf(client int) int { return client / p.trees() }

func (p *Plan) isMount(client int) bool {
	// A fixed place among each MountEvery would give some trees only mounts, and the rest none.
	return p.MountEvery > 0 && client%p.MountEvery == rand.New(rand.NewPCG(0, uint64(client/p.MountEvery))).IntN(p.MountEvery)
}

func treeName(tree int) string     { return fmt.Sprint("seq", tree) }
func clientName(client int) string { return fmt.Sprint("client.", client) }

// pause returns when a client is stopped in a phase. It is the last ones that are.
func (p *Plan) pause(phase, client int) (from, to time.Time, paused bool) {
	return p.begin(phase).Add(p.Phases[phase].Pulse - pauseLead), p.begin(phase + 1), client >= p.Clients-p.Phases[phase].Pause
}

// away reports whether a client is stopped, or recovering, during any of a time.
func (p *Plan) away(client int, start, end time.Time) bool {
	for phase := range p.Phases {
		if p.Phases[phase].Pause == 0 {
			continue
		}
		if from, to, paused := p.pause(phase, client); paused && end.After(from) && start.Before(to.Add(recovery)) {
			return true
		}
	}
	return false
}

// The streams of random numbers that all clients draw alike. Each has its own too.
const (
	snapshotStream = math.MaxUint64 - iota
	assetStream
	taskStream
)

func (p *Plan) random(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(p.Seed, stream)) }

// arrivals yields the times of a stream that comes at random during a phase.
func (p *Plan) arrivals(random *rand.Rand, phase int, rate float64) func(yield func(time.Time) bool) {
	return func(yield func(time.Time) bool) {
		for at := random.ExpFloat64() / rate; at < p.Phases[phase].For.Seconds(); at += random.ExpFloat64() / rate {
			if !yield(p.begin(phase).Add(time.Duration(at * float64(time.Second)))) {
				return
			}
		}
	}
}

// booking is a snapshot of a shot. Its maker and its reader share a tree.
type booking struct {
	name, dir     string
	at            time.Time
	maker, reader int
	kept          bool
}

// bookings returns those in which a client has a part. None falls to a client that is ever paused.
func (p *Plan) bookings(client int) (own []booking) {
	steady := p.Clients
	for _, phase := range p.Phases {
		steady = min(steady, p.Clients-phase.Pause)
	}
	random, count, dirs := p.random(snapshotStream), 0, history.Dirs()[1:]
	book := func(at time.Time, maker int, kept bool) {
		count++
		reader, dir := maker+p.trees(), dirs[random.IntN(len(dirs))]
		if reader >= steady {
			reader = p.treeOf(maker)
		}
		if client == maker || client == reader {
			own = append(own, booking{fmt.Sprint("s", count), dir, at, maker, reader, kept})
		}
	}
	for i, phase := range p.Phases {
		for k := range phase.Burst {
			book(p.begin(i), k*steady/phase.Burst, true)
		}
		for at := range p.arrivals(random, i, phase.Snapshots) {
			book(at, random.IntN(steady), false)
		}
	}
	return own
}

// wholes returns when the root is snapshotted.
func (p *Plan) wholes() (all []time.Time) {
	for i, phase := range p.Phases {
		if phase.Whole {
			all = append(all, p.pulses(i)...)
		}
	}
	return all
}

func wholeName(i int) string { return fmt.Sprint("whole", i) }

// firstLaunched returns the number of a phase's first new asset.
func (p *Plan) firstLaunched(phase int) int {
	number := hotAssets
	for _, earlier := range p.Phases[:phase] {
		number += earlier.Launch
	}
	return number
}

func (p *Plan) assetWriter() history.WriterID {
	return history.NewWriterID(p.random(assetStream).Uint64())
}

func (p *Plan) assetName(number int) string { return fmt.Sprintf("%v.a%d", p.assetWriter(), number) }
