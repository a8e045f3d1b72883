package take

import (
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

// Output is a sequence that a take must deliver.
type Output struct {
	Step    string `json:"step,omitempty"` // The last that writes it, and so the one that accepts it.
	Pattern string `json:"pattern"`        // A clean path from the shot. Each run of # is the frame's number, padded to its length.
}

var (
	// stepName takes milliseconds to compile, which every command would pay.
	stepName = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\pL\pN_][\pL\pN_.-]{0,63}$`) })
	// otherPadding matches how other programs write a frame's number: %04d, %d, $F4, ${F4} and $F.
	otherPadding = regexp.MustCompile(`%(0[1-9])?d|\$F[1-9]|\$F\b|\$\{F[1-9]?\}`)
	// unexpanded matches what another program or system would have replaced in a path: a variable, a view, a token,
	// a home, brackets around the number, Windows' separator, or the range that Nuke puts after a sequence.
	unexpanded = regexp.MustCompile(`\$\{?\w+\}?|%[Vv]|<\w+>|^~[^/]*/|\[#+\]|\\| -?\d+--?\d+$`)
)

// ParseOutput reads [STEP=]PATTERN. The pattern may also be an absolute path in the shot, which has the given ones.
func ParseOutput(text string, shotPaths ...string) (Output, error) {
	text = strings.TrimSpace(strings.TrimPrefix(text, "\ufeff"))
	o := Output{Pattern: text}
	if step, pattern, found := strings.Cut(text, "="); found && !strings.ContainsAny(step, "/#") {
		o = Output{strings.TrimSpace(step), strings.TrimSpace(pattern)}
	}
	if strings.HasSuffix(o.Pattern, "/") {
		return o, fmt.Errorf("the output %q must name files, such as 'render/beauty.####.exr'", text)
	}
	o.Pattern = path.Clean(o.Pattern)
	for _, shot := range shotPaths {
		o.Pattern = strings.TrimPrefix(o.Pattern, shot+"/")
	}
	o.Pattern = otherPadding.ReplaceAllStringFunc(o.Pattern, func(padding string) string {
		width, _ := strconv.Atoi(strings.Trim(padding, "%d${F}")) // It is 0 if there is none.
		return strings.Repeat("#", max(width, 1))
	})
	if found := unexpanded.FindString(o.Pattern); found != "" {
		return o, fmt.Errorf("the output %q has %q, which realmfs does not expand: give the files' path from the shot, such as 'render/beauty.####.exr'", text, found)
	}
	return o, o.check()
}

func (o Output) check() error {
	names := strings.Split(o.Pattern, "/")
	switch {
	case o.Step != "" && !stepName().MatchString(o.Step):
		return fmt.Errorf("%q cannot name a step: use up to 64 letters, digits, dots, hyphens and underscores", o.Step)
	case !filepath.IsLocal(o.Pattern) || path.Clean(o.Pattern) != o.Pattern:
		return fmt.Errorf("the output %q is outside the shot: give its path from there, such as 'render/beauty.####.exr'", o.Pattern)
	case slices.Contains(names, realm.SnapDir) || names[0] == Declarations:
		return fmt.Errorf("the output %q lies in %s or %s", o.Pattern, realm.SnapDir, Declarations)
	case !strings.Contains(o.Pattern, "#"):
		return fmt.Errorf("the output %q has no #### for the frame's number", o.Pattern)
	case !isText(o.Pattern) || slices.ContainsFunc(names, func(name string) bool { return realm.CheckName([]byte(name)) != 0 }):
		return fmt.Errorf("the output %q has a name that is too long, or is not text", o.Pattern)
	}
	return nil
}

func (o Output) isLike(other Output) bool { return o.Pattern == other.Pattern }

// path returns that of a frame, from the shot.
func (o Output) path(frame int64) string { return frames.Output(o.Pattern).Path(frame) }

// dir returns the innermost directory that has all the frames below it.
func (o Output) dir() string { return path.Dir(o.Pattern[:strings.IndexByte(o.Pattern, '#')+1]) }

// stepID stands for a step in a stamp.
func stepID(step string) uint32 {
	if step == "" {
		return 0
	}
	return uint32(digest(step))
}
