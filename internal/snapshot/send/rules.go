package send

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/process/workdir"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// inheritRules gives the copy the frame range and the patterns to ignore that apply to the source, unless it inherits the same.
// A plain copy may be a delivery into a shot, so it leaves a destination alone that inherits a range.
func (s *Send) inheritRules() error {
	source, err := workdir.Resolve(s.source)
	if err != nil {
		return err
	}
	s.Inherited = map[string][]byte{}
	for _, attribute := range []string{frames.RangeAttribute, frames.IgnoreAttribute} {
		wanted, err := ruleAt(source, attribute)
		present, otherErr := inheritedBy(s.destination, attribute)
		if err = errors.Join(err, otherErr); err != nil {
			return fmt.Errorf("cannot read %s: %w", attribute, err)
		}
		isRange := attribute == frames.RangeAttribute
		if isRange && present != "" && s.snapshot.Sequence == 0 {
			return nil
		}
		// An ancestor that is ignored only keeps its own ancestors from looking into it.
		if wanted != "" && wanted != present && (!isRange || !strings.EqualFold(wanted, frames.Ignore)) {
			s.Inherited[attribute] = []byte(wanted)
		}
	}
	return nil
}

// Nothing here goes by path above the source or the destination, since a pinned task may be refused that.

// inheritedBy returns "" if a live directory has a rule of its own.
func inheritedBy(dir, attribute string) (string, error) {
	if _, err := unix.Getxattr(dir, attribute, nil); err == nil {
		return "", nil
	}
	return control.FrameRule(dir, attribute)
}

// ruleAt is control.FrameRule for a path that may lead into a snapshot. A pin or a mounted snapshot shows no rules from above.
func ruleAt(dir, attribute string) (rule string, err error) {
	if at := strings.LastIndex(dir, "/"+realm.SnapDir+"/"); at < 0 {
		rule, err = control.FrameRule(dir, attribute)
	} else {
		rule, err = ruleInSnapshot(dir[:at+1], dir, attribute)
	}
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EACCES) || errors.Is(err, control.ErrNotMounted) {
		return "", nil
	}
	return rule, err
}

func ruleInSnapshot(live, dir, attribute string) (string, error) {
	value := make([]byte, realm.MaxXattrValue)
	for ; filepath.Base(filepath.Dir(dir)) != realm.SnapDir; dir = filepath.Dir(dir) {
		if n, err := unix.Getxattr(dir, attribute, value); !errors.Is(err, unix.ENODATA) {
			return string(value[:max(n, 0)]), err
		}
	}
	snapshot, err := control.FindSnapshot(live, filepath.Base(dir))
	if err != nil {
		return "", err
	}
	return control.FrameRuleIn(live, snapshot, attribute)
}
