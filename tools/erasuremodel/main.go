// Command erasuremodel compares three layouts of a 10+3 code, for one shard's files.
// It counts bytes and calls, and moves no data. journal/erasure-coding.md has the results.
package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	k, m   = 10, 3
	object = 1 << 20
	header = 150  // What a store spends on a record and its index entry.
	window = 4096 // Versions that are sorted by length together.
)

type version struct {
	file, length int
	set, column  int // Only the layout "hashed" uses these.
}

// files draws, by count, 45% sidecars, 42% frames, 12% textures and scenes, and 1% caches.
func files(random *rand.Rand, total int, largest float64) (all []version, count int) {
	between := func(low, high float64) int { return int(low * math.Pow(high/low, random.Float64())) }
	for ; total > 0; count++ {
		size := between(1e3, 64e3)
		switch p := random.Float64(); {
		case p > 0.99:
			size = between(100e6, 2e9)
		case p > 0.87:
			size = between(64e3, 200e6)
		case p > 0.45:
			size = between(1e6, 40e6)
		}
		size = min(size, int(largest))
		for total -= size; size > 0; size -= object {
			all = append(all, version{file: count, length: min(size, object)})
		}
	}
	return all, count
}

func longestFirst(a, b version) int { return cmp.Compare(b.length, a.length) }

// chosen lets the shard put any version in any column.
func chosen(versions []version) (stripes [][]version) {
	for some := range slices.Chunk(slices.Clone(versions), window) {
		slices.SortStableFunc(some, longestFirst)
		stripes = slices.AppendSeq(stripes, slices.Chunk(some, k))
	}
	return stripes
}

// hashed must leave each version in the column that its name gives it.
func hashed(versions []version) (stripes [][]version) {
	sets := map[int]*[k + m][]version{}
	for _, v := range slices.SortedStableFunc(slices.Values(versions), longestFirst) {
		if sets[v.set] == nil {
			sets[v.set] = new([k + m][]version)
		}
		sets[v.set][v.column] = append(sets[v.set][v.column], v)
	}
	for _, set := range sets {
		for columns := set[:]; ; {
			if columns = slices.DeleteFunc(columns, func(c []version) bool { return len(c) == 0 }); len(columns) == 0 {
				break
			}
			slices.SortFunc(columns, func(a, b []version) int { return cmp.Or(longestFirst(a[0], b[0]), len(b)-len(a)) })
			var stripe []version
			for i := range min(k, len(columns)) {
				stripe, columns[i] = append(stripe, columns[i][0]), columns[i][1:]
			}
			stripes = append(stripes, stripe)
		}
	}
	return stripes
}

func sum(versions []version) (bytes float64) {
	for _, v := range versions {
		bytes += float64(v.length)
	}
	return bytes
}

func stored(stripes [][]version) (bytes float64) {
	for _, s := range stripes {
		bytes += sum(s) + float64(m*slices.MinFunc(s, longestFirst).length+(len(s)+m)*header)
	}
	return bytes
}

// run deletes half of the files in 50 steps, in runs of neighbours. After each step it codes the
// survivors of the emptiest stripes again, until the dead bytes are within the limit.
func run(name string, layout func([]version) [][]version, all []version, count, neighbours int, limit float64) {
	stripes, deleted := layout(all), map[int]bool{}
	alive := func(s []version) []version {
		return slices.DeleteFunc(slices.Clone(s), func(v version) bool { return deleted[v.file/neighbours] })
	}
	fresh, read, written := stored(stripes)/sum(all), 0.0, 0.0
	order := rand.New(rand.NewPCG(2, 2)).Perm(count/neighbours + 1)
	for step := range slices.Chunk(order[:len(order)/2], max(len(order)/100, 1)) {
		for _, run := range step {
			deleted[run] = true
		}
		type weighed struct {
			stripe     []version
			live, dead float64
		}
		var left []weighed
		var live, dead float64
		for _, s := range stripes {
			if bytes := sum(alive(s)); bytes > 0 {
				left, live, dead = append(left, weighed{s, bytes, sum(s) - bytes}), live+bytes, dead+sum(s)-bytes
			}
		}
		slices.SortStableFunc(left, func(a, b weighed) int { return cmp.Compare(b.dead/b.live, a.dead/a.live) })
		var survivors []version
		for ; dead > limit*live; left = left[1:] {
			survivors, dead = append(survivors, alive(left[0].stripe)...), dead-left[0].dead
		}
		slices.SortStableFunc(survivors, func(a, b version) int { return a.file - b.file })
		stripes = layout(survivors)
		if read, written = read+sum(survivors), written+stored(stripes); name == "hashed" {
			written -= sum(survivors) // They stay where they are.
		}
		for _, w := range left {
			stripes = append(stripes, w.stripe)
		}
	}
	rest := sum(alive(all))
	fmt.Printf("  %-6s runs of %3d, %2.0f%% dead: stored %.3f, then %.3f; for a deleted byte %.2f read, %.2f written\n",
		name, neighbours, 100*limit, fresh, stored(stripes)/rest, read/(sum(all)-rest), written/(sum(all)-rest))
}

func main() {
	for _, c := range []struct {
		bytes, sets int
		largest     float64
	}{{250e6, 26, 4e6}, {10e9, 26, 2e9}, {500e9, 26, 2e9}, {500e9, 1100, 2e9}, {50e9, 26, object}} {
		random := rand.New(rand.NewPCG(1, 1))
		all, count := files(random, c.bytes, c.largest)
		var cut float64
		for i, v := range all {
			all[i].set, all[i].column = random.IntN(c.sets), random.IntN(k+m)
			cut += float64((k + m) * ((v.length+k-1)/k + header))
		}
		speed := func(calls int) float64 { return sum(all) / (float64(calls*len(all))*0.008 + sum(all)/200e6) / 1e6 }
		fmt.Printf("%.2f GB in %d files of up to %.0f MB, %d versions, %d sets\n", sum(all)/1e9, count, c.largest/1e6, len(all), c.sets)
		fmt.Printf("  cut    stored %.3f at all times; a disk gives %.0f MB/s, and %.0f with whole versions\n", cut/sum(all), speed(k), speed(1))
		for _, neighbours := range []int{1, 50} {
			for _, limit := range []float64{0.04, 0.08} {
				run("hashed", hashed, all, count, neighbours, limit)
				run("chosen", chosen, all, count, neighbours, limit)
			}
		}
	}
}
