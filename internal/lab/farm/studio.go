package farm

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"
)

// The tree that Fill makes. Its files are numbered from 0, and the number gives the path.
const (
	filesPerDir      = 160
	versionsPerLayer = 5
	layersPerShot    = 5
	filesPerShot     = filesPerDir * versionsPerLayer * layersPerShot
	shotsPerSequence = 40
	sequencesPerShow = 30
)

var (
	showNames   = []string{"heron", "blackwater", "tundra", "the_long_night", "kestrel", "orchard", "deep_field"}
	departments = []string{"light", "comp", "fx", "anim", "crowd"}
	layerNames  = []string{
		"beauty", "diffuse", "specular_indirect", "cryptomatte_object", "depth", "bg_city_far", "hero_fur",
		"smoke_volume", "shadow_catcher", "motion_vectors", "water_spray", "emission", "fg_debris",
	}
	extensions = []string{"exr", "exr", "exr", "dpx", "vdb", "bgeo.sc", "jpg"}
)

// frames is one directory of that tree.
type frames struct {
	dir, stem, extension string
}

// framesOf returns the directory of a file.
func framesOf(file int) frames {
	shot := file / filesPerShot
	sequence := shot / shotsPerSequence
	show := sequence / sequencesPerShow
	showName := showNames[show%len(showNames)]
	if season := show / len(showNames); season > 0 {
		showName += fmt.Sprint(season + 1)
	}
	sequenceName := fmt.Sprintf("sq%03d", 10*(1+sequence%sequencesPerShow))
	shotName := fmt.Sprintf("sh%04d", 10*(1+shot%shotsPerSequence))

	layer := file / (filesPerDir * versionsPerLayer)
	random := rand.New(rand.NewPCG(uint64(layer), 0))
	layerName := layerNames[random.IntN(len(layerNames))]
	version := fmt.Sprintf("v%03d", 1+random.IntN(40)+file/filesPerDir%versionsPerLayer)
	return frames{
		dir:       path.Join(showName, sequenceName, shotName, departments[layer%layersPerShot], layerName, version),
		stem:      fmt.Sprintf("%s_%s_%s_%s_%s", showName, sequenceName, shotName, layerName, version),
		extension: extensions[random.IntN(len(extensions))],
	}
}

func (f frames) name(file int) string {
	return fmt.Sprintf("%s.%04d.%s", f.stem, 1001+file%filesPerDir, f.extension)
}

// ProbeReport gives the times of lookups, each of a whole path.
type ProbeReport struct {
	Lookups  int     `json:"lookups"`
	MedianMs float64 `json:"median_ms"`
	P99Ms    float64 `json:"p99_ms"`
	MaxMs    float64 `json:"max_ms"`
}

// Probe looks up random files of a fill, which is mounted at root, each in another shot.
func Probe(ctx context.Context, root string, files, lookups int) (ProbeReport, error) {
	shots := rand.Perm(max(0, files/filesPerShot))
	if len(shots) == 0 || lookups < 1 {
		return ProbeReport{}, errors.New("a probe needs a fill of at least one shot, and a lookup")
	}
	var times []float64
	for _, shot := range shots[:min(lookups, len(shots))] {
		if err := ctx.Err(); err != nil {
			return ProbeReport{}, err
		}
		file := shot*filesPerShot + rand.IntN(filesPerShot)
		frames, began := framesOf(file), time.Now()
		if _, err := os.Lstat(filepath.Join(root, frames.dir, frames.name(file))); err != nil {
			return ProbeReport{}, err
		}
		times = append(times, float64(time.Since(began).Microseconds())/1000)
	}
	slices.Sort(times)
	n := len(times)
	return ProbeReport{Lookups: n, MedianMs: times[n/2], P99Ms: times[n*99/100], MaxMs: times[n-1]}, nil
}
