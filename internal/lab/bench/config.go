// Package bench puts a render farm's load on a file system, times it and checks
// what comes back. It owns one directory in that file system, and removes it
// at the end; a run that is killed leaves it behind.
//
// Two rules hold in every scenario. An operation is timed from when it was due,
// so a stall counts against all that queued behind it. And whatever is read,
// from the live tree or from a snapshot, is compared with what was saved.
// It does not check the order of one client's writes across files (P2).
package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Config describes a run. Defaults gives each scenario's own.
type Config struct {
	Scenario string        `json:"scenario"`
	Seed     uint64        `json:"seed"`        // Fixes the schedule. The data is new in every run.
	Duration time.Duration `json:"duration_ns"` // Of each phase.
	Warmup   time.Duration `json:"warmup_ns"`
	Limit    int64         `json:"limit_bytes"` // A phase ends early once it has saved this much. 0: no limit.

	Rate     float64 `json:"saves_per_second"`
	Saturate bool    `json:"saturate"` // Ignore Rate, and save as fast as Workers can.
	Workers  int     `json:"workers"`
	Size     int64   `json:"size_bytes"`
	MaxSize  int64   `json:"max_size_bytes"` // If above Size, sizes are uniform between the two.
	Chunk    int64   `json:"chunk_bytes"`    // Of each write call.
	Mix      Mix     `json:"mix"`
	Fsync    bool    `json:"fsync"`

	// RealWrites has saves make the calls of Blender, oiiotool and maketx, whatever Chunk is.
	RealWrites bool `json:"real_writes"`
	// Burst multiplies Rate for a tenth of each phase, from its middle on.
	Burst float64 `json:"burst"`

	Reads     float64 `json:"reads_per_second"`
	Snapshots float64 `json:"snapshots_per_second"`
	Publishes float64 `json:"publishes_per_second"`
	Retain    int     `json:"retain"`        // Snapshots that stay live before the oldest is deleted.
	Review    int     `json:"review_frames"` // Frames that a supervisor reads in each look at a snapshot.

	Shots  int `json:"shots"`
	Frames int `json:"frames"` // In each shot at the start. Each new one then retires the oldest.
	Held   int `json:"held"`   // Files held open and patched, over all clients.
	Assets int `json:"assets"`
	Count  int `json:"count"`  // The scenario's own scale: its summary says of what.
	Rounds int `json:"rounds"` // How often phases take turns, in the scenarios where they can.
	Group  int `json:"group"`  // Whose leader fails: 0 is the timeline, 1 and up are shards.

	// Library is the share of a clone storm that clients of the library make. They
	// cost less than mounts, so one machine can have a fiercer storm.
	Library float64 `json:"library_share"`

	// Scale multiplies Count, so that one flag shortens many scenarios.
	Scale float64 `json:"scale"`

	AssetSize int64 `json:"asset_size_bytes"` // 0: the same as Size.

	Job Job `json:"job"` // What a task does.
	// Wrapper is a shell command that runs its further arguments. Each task runs under it.
	Wrapper string `json:"wrapper,omitempty"`

	Series    time.Duration `json:"series_ns"` // The step of the time series. 0: none.
	KeepFiles bool          `json:"keep_files"`
}

// mainJob is the studio's ordinary load. Recorded figures depend on every
// value here, so none may change.
func mainJob() Config {
	return Config{
		Scenario: "main", Seed: 1, Duration: 30 * time.Second, Warmup: 2 * time.Second,
		Rate: 70, Workers: 64, Size: 1 << 20, Chunk: 256 << 10,
		Mix:   Mix{wayNew: 40, wayRename: 25, wayRewrite: 20, wayPatch: 15},
		Reads: 200, Snapshots: 3, Publishes: 1, Retain: 12, Review: 2,
		Shots: 8, Frames: 16, Held: 48, Assets: 64, Rounds: 1, Burst: 1, Scale: 1, Job: UsualJob(),
	}
}

func (c Config) validate(headline string) error {
	switch {
	case c.Duration <= 0 || c.Workers < 1 || c.Shots < 1 || c.Rounds < 1 || c.Size < 1 || c.Chunk < blockSize:
		return errors.New("--duration, --workers, --shots, --rounds and --size must be positive, and --chunk at least 4KiB")
	case !(min(c.Rate, c.Reads, c.Snapshots, c.Publishes) >= 0),
		min(c.Retain, c.Review, c.Frames, c.Held, c.Assets, c.Count, c.Group) < 0, min(c.Warmup, c.Series) < 0:
		return errors.New("rates, counts and times cannot be negative")
	case !(c.Library >= 0 && c.Library < 1):
		return errors.New("--library must be at least 0, and under 1")
	case !(c.Burst >= 1 && c.Burst <= 1000 && c.Scale > 0 && c.Scale <= 1000):
		return errors.New("--burst must be from 1 to 1000, and --scale above 0 and at most 1000")
	case c.Wrapper != "" && headline != opTask:
		return errors.New("--wrapper is for the scenarios tasks and launch")
	case c.Series > 0 && c.Series < 10*time.Millisecond:
		return errors.New("--series must be at least 10ms")
	case c.Reads > 0 && c.Assets == 0:
		return errors.New("--reads needs some --assets")
	case c.Mix.total() == 0:
		return errors.New("--mix needs at least one way to save")
	case c.Mix[wayPatch] > 0 && (c.Held == 0 || c.Size < blockSize):
		return errors.New("patches need some --held files, and a --size of at least 4KiB")
	case c.Mix[wayRename]+c.Mix[wayRewrite]+c.Mix[wayOverwrite] > 0 && c.Frames == 0:
		return errors.New("saving over a frame needs some --frames")
	}
	return c.Job.Validate()
}

func (c Config) drawSize(random *rand.Rand) int {
	return int(c.Size) + random.IntN(int(max(c.MaxSize-c.Size, 0))+1)
}

// A way is how a tool saves a file.
type way int

const (
	wayNew       way = iota // Stream a new file, then write its header.
	wayRename               // The same under a temporary name, then rename it over the target.
	wayRewrite              // Truncate and write again.
	wayOverwrite            // Write again in place.
	wayPatch                // Change one block of a file that stays open, and fsync.
)

var wayNames = [...]string{"new", "rename", "rewrite", "overwrite", "patch"}

// Mix weighs the ways to save. It is a flag value: "new=3,patch=1".
type Mix [len(wayNames)]int

func (m Mix) total() (sum int) {
	for _, weight := range m {
		sum += weight
	}
	return sum
}

func (m Mix) draw(random *rand.Rand) way {
	chosen := wayNew
	for n := random.IntN(m.total()); n >= m[chosen]; chosen++ {
		n -= m[chosen]
	}
	return chosen
}

func (m Mix) String() string {
	var parts []string
	for i, weight := range m {
		if weight > 0 {
			parts = append(parts, fmt.Sprintf("%s=%d", wayNames[i], weight))
		}
	}
	return strings.Join(parts, ",")
}

// Set parses what String prints.
func (m *Mix) Set(text string) error {
	*m = Mix{}
	for part := range strings.SplitSeq(text, ",") {
		name, number, _ := strings.Cut(part, "=")
		weight, err := strconv.ParseUint(number, 10, 16)
		i := slices.Index(wayNames[:], name)
		if err != nil || i < 0 {
			return fmt.Errorf("%q is not WAY=WEIGHT; the ways are %s", part, strings.Join(wayNames[:], ", "))
		}
		m[i] = int(weight)
	}
	return nil
}

// Type names the value in a command's help.
func (*Mix) Type() string { return "weights" }

// MarshalText makes a Mix readable in JSON.
func (m Mix) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText undoes MarshalText.
func (m *Mix) UnmarshalText(text []byte) error { return m.Set(string(text)) }
