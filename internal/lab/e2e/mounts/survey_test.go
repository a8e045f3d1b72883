package mounts

import (
	"errors"
	"os"
	"sync"
	"testing"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// testSurveyOfAMovingTarget changes, as a check of frames begins, what its path leads to.
func testSurveyOfAMovingTarget(t *testing.T, d dirs) {
	for _, dir := range []string{"/render", "/next"} {
		check(t, os.MkdirAll(d.a+dir+"/beauty", 0o755))
		write(t, d.a+dir+"/beauty/shot.0001.dat", "pixels")
		write(t, d.a+dir+"/beauty/shot.0003.dat", "pixels")
	}
	write(t, d.a+"/next/beauty/shot.0002.dat", "pixels")
	check(t, os.Mkdir(d.a+"/.snap/dailies", 0o755))
	snapshot, err := control.FindSnapshot(d.a+"/render", "dailies")
	check(t, err)
	surveyWhile := func(change func() error) (*frames.Report, error) {
		once := sync.OnceValue(change)
		return control.Survey(d.a+"/render", snapshot, frames.Options{NamesOnly: true, GoOn: func(uint64) error { return once() }})
	}

	report, err := surveyWhile(func() error {
		return errors.Join(os.Rename(d.b+"/render", d.b+"/old"), os.Rename(d.b+"/next", d.b+"/render"))
	})
	if check(t, err); len(report.Faults()) == 0 {
		t.Errorf("the check missed the gap, and gave %+v", report)
	}
	report, err = surveyWhile(func() error {
		return errors.Join(os.Remove(d.b+"/.snap/dailies"), os.Mkdir(d.b+"/.snap/dailies", 0o755))
	})
	if err == nil {
		t.Errorf("the check of a snapshot that was renewed meanwhile gave %+v", report)
	}
}
