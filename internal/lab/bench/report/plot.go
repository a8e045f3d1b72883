package report

import (
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/realmfs/realmfs/internal/lab/bench"
)

// The frame of a plot, in pixels.
const (
	width, height            = 800, 380
	left, right, top, bottom = 60, 770, 60, 330
)

var colours = [...]string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

type point struct{ x, y float64 }

// A curve's name gives its colour, so the runs of one label share one.
type curve struct {
	name   string
	points []point
	marks  []float64 // Ticks along the x axis.
}

// A plot has a logarithmic y axis, since stalls are far above the usual.
type plot struct {
	title, xName string
	logX         bool
	curves       []curve
	phases       map[float64]string // By where each starts.
}

// PlotTime draws the p99 of the saves in each step of time, a line for each run.
func PlotTime(out io.Writer, results []*bench.Result) error {
	p := plot{title: "p99 save in each step, ms; ticks are snapshot requests", xName: "seconds", phases: map[float64]string{}}
	for i, result := range results {
		line, start := curve{name: result.Label}, 0.0
		for _, phase := range result.Phases {
			if i == 0 && len(result.Phases) > 1 {
				p.phases[start] = phase.Name
			}
			for _, step := range phase.Series {
				line.points = append(line.points, point{start + step.At, step.P99})
			}
			for _, at := range phase.SnapshotsAt {
				line.marks = append(line.marks, start+at)
			}
			start += phase.Seconds
		}
		if len(line.points) == 0 {
			return errors.New("a result has no time series: run bench with --series 250ms")
		}
		p.curves = append(p.curves, line)
	}
	return p.write(out)
}

// PlotSnapshots draws the p99 of saves and of snapshot requests against the
// number of live snapshots. A line starts afresh where that number does not rise.
func PlotSnapshots(out io.Writer, results []*bench.Result) error {
	p := plot{title: "p99, ms", xName: "live snapshots (first on one directory, then spread out)", logX: true}
	for _, result := range results {
		for _, op := range []string{"save", "snapshot"} {
			last := math.Inf(1)
			for _, phase := range result.Phases {
				live := phase.Figures[bench.LiveSnapshots]
				if phase.Name == bench.Control {
					continue
				} else if live <= 0 {
					return errors.New("a result is not of --scenario many-snapshots")
				}
				if live <= last {
					p.curves = append(p.curves, curve{name: result.Label + " " + op})
				}
				line := &p.curves[len(p.curves)-1]
				line.points, last = append(line.points, point{live, phase.Ops[op].P99}), live
			}
		}
	}
	return p.write(out)
}

// An axis maps values to pixels.
type axis struct {
	log       bool
	low, high float64 // Exponents, if log.
	from, to  float64
}

func (a *axis) scale(value float64) float64 {
	if a.log {
		return math.Log10(max(value, 0.01))
	}
	return value
}

func (a *axis) cover(value float64) {
	a.low, a.high = min(a.low, math.Floor(a.scale(value))), max(a.high, math.Ceil(a.scale(value)))
}

func (a *axis) at(value float64) float64 {
	return a.from + (a.to-a.from)*(a.scale(value)-a.low)/(a.high-a.low)
}

func (a *axis) ticks() (values []float64) {
	for at := a.low; at <= a.high; at++ {
		if a.log {
			values = append(values, math.Pow(10, at))
		} else if math.Mod(at, 5*math.Ceil(a.high/50)) == 0 {
			values = append(values, at)
		}
	}
	return values
}

func (p plot) write(out io.Writer) error {
	x, y := axis{log: p.logX, high: 1, from: left, to: right}, axis{log: true, high: 1, from: bottom, to: top}
	for _, line := range p.curves {
		for _, at := range line.points {
			x.cover(at.x)
			y.cover(at.y)
		}
	}
	var svg strings.Builder
	text := func(x, y float64, anchor, colour, words string) {
		fmt.Fprintf(&svg, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(words))
	}
	stroke := func(colour, path string) {
		fmt.Fprintf(&svg, `<path d="%s" stroke="%s" fill="none"/>`+"\n", path, colour)
	}
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", width, height)
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	text(left, 18, "start", "black", p.title)
	text((left+right)/2, height-10, "middle", "black", p.xName)
	for _, value := range y.ticks() {
		stroke("#ddd", fmt.Sprintf("M%d %.1fH%d", left, y.at(value), right))
		text(left-6, y.at(value)+4, "end", "black", number(value))
	}
	for _, value := range x.ticks() {
		text(x.at(value), bottom+18, "middle", "black", number(value))
	}
	for _, start := range slices.Sorted(maps.Keys(p.phases)) {
		stroke("#999", fmt.Sprintf("M%.1f %dV%d", x.at(start), top, bottom))
		text(x.at(start)+4, top-4, "start", "#555", p.phases[start])
	}
	var names []string
	for _, line := range p.curves {
		if !slices.Contains(names, line.name) {
			text(float64(left+150*len(names)), 36, "start", colours[len(names)%len(colours)], "— "+line.name)
			names = append(names, line.name)
		}
		index := slices.Index(names, line.name)
		var path strings.Builder
		for i, at := range line.points {
			fmt.Fprintf(&path, "%c%.1f %.1f", "ML"[min(i, 1)], x.at(at.x), y.at(at.y))
		}
		for _, at := range line.marks {
			fmt.Fprintf(&path, "M%.1f %dv-5", x.at(at), bottom-6*index)
		}
		stroke(colours[index%len(colours)], path.String())
	}
	_, err := fmt.Fprintln(out, svg.String()+"</svg>")
	return err
}
