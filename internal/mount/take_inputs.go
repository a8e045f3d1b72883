package mount

import (
	"bytes"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/realm"
)

// A take's declaration is a user's file, and may say anything. So the mount itself looks at the ways to the inputs when a take
// begins, and the timeline keeps what it has seen. A pin is then shown only at its own place, and to those who could reach it then.

// vouchFor fills in a new take's Guards, and keeps only its true Links.
func (r controlled) vouchFor(take *client.Take) error {
	guards, isTrue := make([][]acl.File, len(take.Inputs)), make([]bool, len(take.Links))
	err := sideBySide(len(guards)+len(isTrue), func(i int) (err error) {
		if i < len(guards) {
			guards[i], err = r.guardsOfInput(take.Inputs[i], take.Fixes)
		} else {
			isTrue[i-len(guards)], err = r.isTrueLink(take.Links[i-len(guards)], take.Fixes)
		}
		return err
	})
	claimed := take.Links
	take.Guards, take.Links = map[uint64][]acl.File{}, nil
	for i, sequence := range take.Inputs {
		take.Guards[sequence] = guards[i]
	}
	for i, link := range claimed {
		if isTrue[i] {
			take.Links = append(take.Links, link)
		}
	}
	return err
}

// guardsOfInput gives ESTALE unless the pin comes from PinInput, or from the take that is being fixed.
func (r controlled) guardsOfInput(sequence, fixed uint64) ([]acl.File, error) {
	if dir, _ := r.client.HeldPin(sequence); dir.IsDir() && r.hasDraft(sequence) {
		return r.closedAbove(dir)
	}
	input, err := r.client.Input(r.ctx, fixed, sequence)
	return input.Guards, err
}

func (f *fileSystem) hasDraft(sequence uint64) bool {
	f.dirs.mu.RLock()
	defer f.dirs.mu.RUnlock()
	for _, l := range f.dirs.open {
		if held := l.draft.Load(); held != nil && held.sequence == sequence {
			return true
		}
	}
	return false
}

// closedAbove returns the permissions of the directories above a live one that keep somebody out.
func (r *request) closedAbove(dir client.Node) (closed []acl.File, _ error) {
	for height := 0; dir.Ino != 0 && height <= realm.MaxDepth; height++ {
		attr, at, err := r.client.StatPlace(r.ctx, dir, client.Latest)
		if err != nil {
			return nil, err
		} else if guard := attr.Access(); height > 0 && !guard.AllowsAll(fuse.X_OK) && !slices.Contains(closed, guard) {
			closed = append(closed, guard)
		}
		dir = at.Dir
	}
	return closed, nil
}

func (r controlled) isTrueLink(link client.TakeLink, fixed uint64) (bool, error) {
	if fixed != 0 {
		if isKept, err := r.KeepsLink(fixed, link); isKept || err != nil {
			return isKept, err
		}
	}
	at := client.Place{Dir: client.Node{Ino: link.Dir}, Name: string(link.Name)}
	if !at.Dir.IsDir() || realm.CheckName(link.Name) != 0 {
		return false, nil
	}
	dir, err := r.client.Stat(r.ctx, at.Dir, client.Latest)
	var found client.Attr
	var target string
	if err == nil && mayAccess(r.caller, dir, fuse.X_OK) {
		found, err = r.client.Lookup(r.ctx, at)
	}
	if err == nil && found.Mode&syscall.S_IFMT == syscall.S_IFLNK {
		target, err = r.client.Readlink(r.ctx, found.Node)
	}
	if isGone(err) {
		return false, nil
	}
	return target != "" && bytes.Equal(client.LinkTo(target, link.Dir, at.Name).Target, link.Target), err
}

func (r controlled) KeepsLink(take uint64, link client.TakeLink) (bool, error) {
	return r.client.KeepsLink(r.ctx, take, link)
}

func (r controlled) UseInput(token, sequence uint64) (name string, _ error) {
	t, err := r.tasks.find(r.caller.Uid, token)
	if err != nil {
		return "", err
	}
	input, err := r.client.Input(r.ctx, t.Take.Take, sequence)
	if errors.Is(err, syscall.ESTALE) {
		return "", syscall.ENOENT // The kernel would get that anyway, from a directory.
	} else if err != nil {
		return "", err
	} else if err := r.checkInPlaceOf(input.Pinned); err != nil {
		return "", err
	}
	guards, err := r.guardsNotPassed(input)
	if err != nil {
		return "", err
	} else if r.caller.Uid == 0 { // The command may become another user.
		return r.offerPinned(token, input.Pinned, guards, func() {})
	}
	for _, guard := range guards {
		if !r.may(attrWith(guard), fuse.X_OK) {
			return "", syscall.EACCES
		}
	}
	return r.offerPinned(token, input.Pinned, nil, func() {})
}

// checkInPlaceOf gives EXDEV unless the request's directory is a pinned one, or has the parent and the name that that had.
func (r controlled) checkInPlaceOf(pinned client.Node) error {
	if pinned.Ino == r.here().Ino {
		return nil
	}
	_, then, err := r.client.StatPlace(r.ctx, pinned, client.Latest)
	if err != nil {
		return err
	}
	_, now, err := r.client.StatPlace(r.ctx, r.here(), client.Latest)
	if err == nil && (now != then || now.Name == "") {
		return syscall.EXDEV
	}
	return err
}

// guardsNotPassed returns the permissions above an input, then or now, which the way to the request's directory does not stand for.
func (r controlled) guardsNotPassed(input client.TakeInput) ([]acl.File, error) {
	if r.here().ReadOnly() { // An older snapshot shows nothing of who may reach the directory now.
		closed, err := r.closedAbove(r.here().Live())
		return append(closed, input.Guards...), err
	}
	guards := input.Guards
	for _, n := range r.table.WithAllAbove(r.node) {
		if told := r.toldAccess(n); n != r.node {
			guards = slices.DeleteFunc(guards, func(guard acl.File) bool { return guard == told })
		}
	}
	return guards, nil
}

// toldAccess returns the permissions that the kernel was last given for a node.
func (f *fileSystem) toldAccess(n *node) acl.File {
	told := f.table.LastAttr(n)
	return acl.File{Mode: told.Mode, UID: told.Uid, GID: told.Gid, List: n.acl.latest()}
}
