package store

import (
	"fmt"
	"time"

	"github.com/realmfs/realmfs/internal/process/durable"
	"github.com/realmfs/realmfs/internal/store/engine"
)

const (
	// scrubFile holds a scrubPlace as one line of text. It is written every saveScrubEvery, and
	// not at all in a shorter pass. If it is lost or damaged, a pass starts from the beginning.
	scrubFile      = stampFile + ".scrub"
	scrubLine      = "realmfs scrub 2 next %d end %d spent %d resumes %d\n"
	saveScrubEvery = time.Minute
)

// scrubPlace is how far the scrub has got.
type scrubPlace struct {
	engine.ScrubPlace // Zero until the pass has begun.

	spent   time.Duration // On this pass so far.
	resumes time.Time     // The end of the rest before this pass.
}

func (d *directory) scrubPlace() (p scrubPlace) {
	var resumes int64
	_, err := fmt.Sscanf(d.readLine(scrubFile), scrubLine, &p.Next, &p.End, &p.spent, &resumes)
	// A time that is too far off is from a wrong clock.
	if p.resumes = time.Unix(resumes, 0); err != nil || time.Until(p.resumes) > minPassRest+maxPassRest {
		return scrubPlace{}
	}
	return p
}

func (s *store) saveScrubPlace(dir *directory, p scrubPlace) {
	line := fmt.Appendf(nil, scrubLine, p.Next, p.End, p.spent, p.resumes.Unix())
	if err := durable.WriteFile(dir.fs, dir.path, scrubFile, line); err != nil {
		s.log.Debug("could not save the scrub's place", "error", err) // A restart then repeats some reading.
	}
}
