package take

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/pin"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
)

var errNameTaken = errors.New("the shot has a take of that name already")

// Request asks for a new take.
type Request struct {
	Name, Frames string
	Job          string     // With this, the request can be repeated.
	Outputs      []string   // See ParseOutput.
	Inputs       []pin.Tree // None is live.
	Fixes        string     // The name of a take.
	FindSnapshot func(dir control.Subject, name string) (client.Snapshot, error)
}

// beginning is a take on its way to being declared.
type beginning struct {
	*Take
	dirMaker
	pinned []*os.File // Each holds a pin until the timeline keeps that.
}

// Begin declares a take, makes the directories of its outputs and pins its inputs. After an error, none of that is left.
func (s *Shot) Begin(ctx context.Context, r Request, shotSpelt string) (t *Take, err error) {
	err = pin.UntilSettled(func() (err error) {
		t, err = s.begin(ctx, r, shotSpelt)
		return err
	})
	return t, err
}

func (s *Shot) begin(ctx context.Context, r Request, shotSpelt string) (_ *Take, err error) {
	all, err := s.Takes()
	if err = errors.Join(checkName(r.Name), err); err != nil {
		return nil, err
	} else if begun := all.Named(r.Name); begun != nil && r.Job != "" && begun.Job == r.Job {
		return begun, s.checkRepeated(begun, r, shotSpelt)
	}
	t, err := s.draw(r, all, shotSpelt)
	if err != nil {
		return nil, err
	}
	if r.Fixes != "" && len(r.Inputs) == 0 {
		if err := s.checkInherited(ctx, t.fixed, r); err != nil {
			return nil, err
		}
	}
	b := &beginning{Take: t, dirMaker: dirMaker{shot: s}}
	defer func() { b.end(err) }()
	if _, err := b.makeDir(readsDir); err != nil {
		return nil, err
	}
	for _, o := range t.Outputs { // They come first, so that an input around them has a place for each.
		if _, err := b.makeDir(o.dir()); err != nil {
			return nil, err
		}
	}
	for _, tree := range r.Inputs {
		if err := b.addInput(ctx, tree, r); err != nil {
			return nil, fmt.Errorf("the input %q: %w", tree.Path, err)
		}
	}
	return t, b.declare(ctx)
}

// checkRepeated is for a job that has been requeued from its start. Its take goes on, with the inputs as they were.
func (s *Shot) checkRepeated(begun *Take, r Request, shotSpelt string) error {
	frames, err := ParseFrames(r.Frames)
	if err != nil {
		return err
	}
	outputs, err := s.parseOutputs(r.Outputs, shotSpelt)
	switch why := begun.whyVoid(); {
	case err != nil:
		return err
	case why != "":
		return fmt.Errorf("this job has begun it before, and %s", why)
	case !slices.Equal(frames, begun.frames) || len(outputs) > 0 && !slices.Equal(outputs, begun.Outputs):
		return errors.New("this job has begun it before, with other frames or outputs")
	case r.Fixes != cmp.Or(begun.fixed, &Take{}).Name || !s.hasSameInputs(begun, r):
		return errors.New("this job has begun it before, with other inputs or another --fixes")
	}
	return nil
}

func (s *Shot) parseOutputs(texts []string, shotSpelt string) (outputs []Output, _ error) {
	spelt, _ := filepath.Abs(shotSpelt) // Without it, only the resolved path counts.
	for _, text := range texts {
		o, err := ParseOutput(text, s.path, spelt)
		if err != nil {
			return nil, err
		}
		outputs = append(outputs, o)
	}
	return outputs, nil
}

// draw returns the declaration without the inputs that the request names. It changes nothing.
func (s *Shot) draw(r Request, all Takes, shotSpelt string) (_ *Take, err error) {
	switch _, err := os.Lstat(path.Join(s.self(), realm.SnapDir, r.Name)); {
	case strings.Contains(s.path+"/", "/"+realm.SnapDir+"/"):
		return nil, errors.New("the shot is in a snapshot: give the live directory")
	case all.Named(r.Name) != nil:
		return nil, errNameTaken
	case err == nil:
		return nil, errors.New("the shot has a snapshot of that name already, and the take will need the name for its own")
	case len(r.Inputs) > wire.MaxInputs:
		return nil, fmt.Errorf("a take may have %d inputs: name directories further up", wire.MaxInputs)
	}
	t := &Take{Format: format, Name: r.Name, ID: newID(), Number: 1, Frames: r.Frames, Job: r.Job, Begun: time.Now().UTC(), UID: uint32(os.Geteuid())}
	if len(all) > 0 {
		t.Number = all[len(all)-1].Number + 1
	}
	if t.Outputs, err = s.parseOutputs(r.Outputs, shotSpelt); err != nil {
		return nil, err
	}
	if r.Fixes != "" {
		return t, t.becomeFix(r, all)
	}
	return t, t.checkNew()
}

// checkNew is check for a take that is yet to be declared. It also puts the frames in the usual spelling.
func (t *Take) checkNew() error {
	if err := t.check(); err != nil {
		return err
	}
	t.Frames = formatFrames(t.frames)
	outputOf := make(map[string]string, len(t.Outputs)*len(t.frames))
	for _, o := range t.Outputs {
		for _, frame := range t.frames {
			file := o.path(frame)
			if other, found := outputOf[file]; found {
				return fmt.Errorf("the outputs %q and %q both have %s", other, o.Pattern, file)
			}
			outputOf[file] = o.Pattern
		}
	}
	return nil
}

func (t *Take) becomeFix(r Request, all Takes) error {
	if t.fixed = all.Named(r.Fixes); t.fixed == nil {
		return fmt.Errorf("the shot has no take %q to fix", r.Fixes)
	}
	t.Fixes = t.fixed.ID
	if len(r.Outputs) == 0 {
		t.Outputs = t.fixed.Outputs
	}
	if len(r.Inputs) == 0 {
		t.Inputs, t.Links = t.fixed.Inputs, t.fixed.Links
	}
	if err := t.checkNew(); err != nil {
		return err
	}
	history := t.history()
	first := history[len(history)-1]
	if _, beyond := split(t.frames, first.frames); len(beyond) > 0 {
		return fmt.Errorf("take %q has the frames %s, and not %s", first.Name, first.Frames, formatFrames(beyond))
	} else if why := t.fixed.whyVoid(); why != "" {
		return fmt.Errorf("take %q cannot be fixed: %s", r.Fixes, why)
	}
	if err := all.checkCurrent(t.parts()[len(t.Outputs):]); err != nil {
		return fmt.Errorf("%w: fix the later one, or cancel it", err)
	}
	return nil
}

// checkInherited fails if the tasks of a fix could not use the inputs of the take that it fixes. The timeline checks the pins.
func (s *Shot) checkInherited(ctx context.Context, fixed *Take, r Request) error {
	for _, tree := range s.treesOf(fixed) {
		if tree.Snapshot == "" {
			continue
		} else if _, err := tree.Find(r.FindSnapshot); err != nil {
			return fmt.Errorf("the input %q of take %q: %w", tree.Path, fixed.Name, err)
		}
	}
	return s.checkLinks(ctx, fixed)
}

func (b *beginning) addInput(ctx context.Context, tree pin.Tree, r Request) error {
	dir, resolved, links, err := pin.Resolve(tree.Path)
	if err != nil {
		return err
	}
	b.pinned = append(b.pinned, dir)
	input := Input{Snapshot: tree.Snapshot}
	if input.Path, err = b.wayTo(resolved); err != nil {
		return err
	} else if slices.ContainsFunc(b.Outputs, func(o Output) bool { return o.dir() == input.Path }) {
		return errors.New("the take writes in that very directory: give its outputs one of their own")
	}
	for _, link := range links {
		if err := b.addLink(link); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(b.Inputs, func(other Input) bool { return other.Path == input.Path }); i >= 0 {
		if b.Inputs[i].Snapshot != input.Snapshot {
			return errors.New("it is named twice, in different ways")
		}
		return nil
	}
	if input.Snapshot != "" {
		err = b.findSnapshot(&input, resolved, r)
	} else if input.Sequence, err = control.PinInput(dir); err == nil || errors.Is(err, syscall.ENOENT) {
		err = cmp.Or(pin.CheckStill(tree.Path, dir), err)
	}
	if err == nil { // What changes between the pin and this look is caught when a task reads it.
		err = b.noteSources(ctx, &input, r)
	}
	b.Inputs = append(b.Inputs, input)
	return err
}

func (b *beginning) addLink(found pin.Link) error {
	way, err := b.wayTo(found.Path)
	if err != nil {
		return nil // No task could keep it.
	}
	link := Link{Path: way, Target: found.Target}
	dir, _, err := b.shot.placeOf(link)
	if err != nil {
		return err
	}
	defer dir.Close()
	if link.Dir, err = pin.InodeOf(dir); !slices.Contains(b.Links, link) {
		b.Links = append(b.Links, link)
	}
	return err
}

func (b *beginning) findSnapshot(input *Input, dir string, r Request) error {
	snapshot, err := r.FindSnapshot(control.Subject{Dir: dir}, input.Snapshot)
	if errors.Is(err, syscall.ENOENT) {
		return fmt.Errorf("it is in no snapshot called %q", input.Snapshot)
	}
	input.Sequence, input.Origin = snapshot.Sequence, snapshot.IdentityOf(snapshot.Dir)
	return err
}

// wayTo returns the path from the shot to something in the same mount.
func (b *beginning) wayTo(absolute string) (string, error) {
	var shot, other unix.Stat_t
	if err := errors.Join(unix.Fstat(int(b.shot.dir.Fd()), &shot), unix.Lstat(absolute, &other)); err != nil {
		return "", err
	}
	way, err := filepath.Rel(b.shot.path, absolute)
	switch {
	case shot.Dev != other.Dev:
		return "", errors.New("it is not in the same realmfs mount as the shot")
	case strings.Contains(absolute+"/", "/"+realm.SnapDir+"/"):
		return "", errors.New("it is in a snapshot: name the live directory, as DIR@SNAPSHOT")
	case !isText(way):
		return "", errors.New("its path is not text")
	}
	return way, err
}

// declare has the timeline keep the inputs before any task can find the take.
func (b *beginning) declare(ctx context.Context) error {
	told, isKept := client.Take{ID: b.ID, Name: b.Name, Fixes: b.Fixes}, false
	for _, input := range b.Inputs {
		if input.Snapshot == "" {
			told.Inputs = append(told.Inputs, input.Sequence)
		}
	}
	for _, link := range b.Links {
		told.Links = append(told.Links, client.LinkTo(link.Target, link.Dir, path.Base(link.Path)))
	}
	err := b.shot.write(b.Take, unix.RENAME_NOREPLACE, func() error {
		err := control.ChangeTake(b.shot.dir, client.BeginTake, told)
		isKept = err == nil
		switch {
		case errors.Is(err, syscall.ENOENT) && len(b.pinned) == 0 && len(told.Inputs) > 0:
			return errors.New("the inputs of the take that it fixes are no longer kept: name its own with --input")
		case errors.Is(err, syscall.EDQUOT):
			return errors.New("the takes of this credential keep too many inputs: cancel some that are over")
		case err == nil && len(b.pinned) > 0 && b.shot.checkLinks(ctx, b.Take) != nil: // The mount came too late to see one.
			return pin.ErrMoved
		}
		return explain(err)
	})
	if err != nil && isKept {
		_ = control.ChangeTake(b.shot.dir, client.CancelTake, told) // Or else the inputs expire.
	}
	if errors.Is(err, syscall.EEXIST) {
		return errNameTaken
	}
	return err
}

func (b *beginning) end(failure error) {
	for _, dir := range b.pinned {
		dir.Close()
	}
	if failure != nil && !errors.Is(failure, errNameTaken) { // The take that has won the name may need them.
		b.undo()
	}
}

// Cancel ends a take for good, and releases its inputs. It leaves the files and the snapshot, and may be repeated.
func (s *Shot) Cancel(name string) (*Take, error) {
	t, _, err := s.Find(name)
	if err != nil {
		return nil, err
	}
	record := func() error {
		return explain(control.ChangeTake(s.dir, client.CancelTake, client.Take{ID: t.ID, Name: t.Name}))
	}
	if t.Cancelled {
		return t, record()
	}
	t.Cancelled = true
	return t, s.write(t, 0, record)
}

// explain has only an errno to go by, since that is all that a mount passes on.
func explain(err error) error {
	if errors.Is(err, syscall.ENOTSUP) {
		return errors.New("takes need format level 4: see 'realmfs upgrade status'")
	}
	return err
}
