// Package handover replaces the program of a running process, and gives the new program the old one's state.
// The process keeps its id, its arguments and the descriptors that the state names. Nothing survives a crash.
//
// An exec cannot be undone if the new program does not start. So that program first rehearses in a child process, where it does all
// that can fail and changes nothing. If it still fails after the exec, it gives the same state back to the old program.
//
// The state is in a file in memory:
//
//	| version: 4 bytes, big-endian | the state, as a stream of gobs |
//
// The environment tells a program its part, and this form never changes:
//
//	REALMFS_HANDOVER=ROLE STATE-DESCRIPTOR OLD-PROGRAM-DESCRIPTOR "PROCESS NAME" "FAILURE"
package handover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Variable is in the environment of a program that is given a state.
const Variable = "REALMFS_HANDOVER"

// Role is what a program is to do with a state.
type Role string

// The roles.
const (
	Rehearsing Role = "rehearse"  // It must not use the state's descriptors, or tell anybody anything.
	TakingOver Role = "take-over" // It can still give the state back.
	TakingBack Role = "take-back" // It is the old program again.
)

const (
	// ready is what a successful rehearsal prints, before its Version.
	ready = "ready to take over"
	// rehearsalLimit bounds a rehearsal, during which the old program serves.
	rehearsalLimit = 20 * time.Second
	// maxFailure bounds the text of a new program's failure.
	maxFailure = 2000
)

// Descriptors are copies that stay open through an exec.
type Descriptors []int

// Keep returns the number of a new copy.
func (all *Descriptors) Keep(fd int) (int, error) {
	kept, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD, unix.Stderr+1)
	if err == nil {
		*all = append(*all, kept)
	}
	return kept, err
}

// Close is for the old program, if there has been no exec.
func (all *Descriptors) Close() {
	for _, fd := range *all {
		_ = unix.Close(fd) // It is only a copy.
	}
}

// Own is for the new program, once it is sure to go on. Its children then do not get the descriptors.
func (all *Descriptors) Own() {
	for _, fd := range *all {
		unix.CloseOnExec(fd)
	}
}

// Part is a program's part in a hand-over.
type Part struct {
	Role    Role
	Failure string // Why the new program has given the state back.

	state, oldProgram int    // Descriptors.
	name              string // Of the process, as ps shows it.
}

const partFormat = "%s %d %d %q %q"

func (p Part) environment() []string {
	return append(os.Environ(), Variable+"="+fmt.Sprintf(partFormat, p.Role, p.state, p.oldProgram, p.name, p.Failure))
}

func pathOf(fd int) string { return fmt.Sprint("/proc/self/fd/", fd) }

// Rehearse runs a program as a child, with this process's arguments, and fails unless that could take over a state.
func Rehearse(ctx context.Context, program, state *os.File) error {
	const programFD, stateFD = 3, 4
	ctx, cancel := context.WithTimeout(ctx, rehearsalLimit)
	defer cancel()
	var complaint bytes.Buffer
	child := exec.CommandContext(ctx, pathOf(programFD))
	child.Args, child.Env = os.Args, Part{Role: Rehearsing, state: stateFD}.environment()
	child.ExtraFiles, child.Stderr, child.WaitDelay = []*os.File{program, state}, &complaint, time.Second
	output, err := child.Output()
	switch {
	case err == nil && bytes.HasPrefix(output, []byte(ready)):
		return nil
	case errors.Is(ctx.Err(), context.DeadlineExceeded):
		return fmt.Errorf("it was not ready after %v; try again once the cluster answers", rehearsalLimit)
	case complaint.Len() > 0:
		return errors.New(shorten(strings.TrimPrefix(complaint.String(), "realmfs: ")))
	case err == nil:
		return errors.New("it ended without saying that it is ready")
	}
	return err
}

func shorten(failure string) string {
	return strings.TrimSpace(failure[:min(len(failure), maxFailure)])
}

// Ready ends a successful rehearsal. Without the version, the level 3 release would take back all mapped pages first.
func Ready() error {
	_, err := fmt.Print(ready, Version)
	return err
}

// Exec replaces this process's program. It returns only if nothing has changed.
func Exec(program, state *os.File) error {
	old, err := os.OpenFile("/proc/self/exe", unix.O_PATH, 0)
	if err != nil {
		return err
	}
	defer old.Close()
	var kept Descriptors
	defer kept.Close()
	name, nameErr := os.ReadFile(namePath)
	stateFD, stateErr := kept.Keep(int(state.Fd()))
	oldFD, oldErr := kept.Keep(int(old.Fd()))
	if err := errors.Join(nameErr, stateErr, oldErr); err != nil {
		return err
	}
	return Part{Role: TakingOver, state: stateFD, oldProgram: oldFD, name: strings.TrimSpace(string(name))}.exec(int(program.Fd()))
}

// namePath has the process's name, which an exec takes from the program's path.
const namePath = "/proc/self/comm"

// parentDeathSignal is what this process's starter has asked for. Only the first thread has it, and another may make the exec.
var parentDeathSignal = func() (signal int32) {
	_, _, _ = unix.Syscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0) // It cannot fail.
	return signal
}()

func (p Part) exec(program int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var files unix.Rlimit
	if err := errors.Join(unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0), unix.Getrlimit(unix.RLIMIT_NOFILE, &files)); err != nil {
		return err
	}
	defer func() { _ = unix.Setrlimit(unix.RLIMIT_NOFILE, &files) }() // Go lowers that before an exec, even one that fails.
	return syscall.Exec(pathOf(program), os.Args, p.environment())
}

// TakePart returns this program's part, or nil if it has been started in the ordinary way. It can be called once.
func TakePart() (*Part, error) {
	text, found := os.LookupEnv(Variable)
	if !found {
		return nil, nil
	}
	var p Part
	if _, err := fmt.Sscanf(text, partFormat, &p.Role, &p.state, &p.oldProgram, &p.name, &p.Failure); err != nil {
		return nil, fmt.Errorf("only a mount may set $%s: %w", Variable, err)
	}
	if p.Role != Rehearsing {
		_ = os.WriteFile(namePath, []byte(p.name), 0) // It is only for people.
	}
	return &p, os.Unsetenv(Variable)
}

// Load reads the state.
func (p *Part) Load(state State) error {
	file, err := os.Open(pathOf(p.state))
	if err != nil {
		return err
	}
	defer file.Close()
	return Read(file, state)
}

// GiveBack follows a failure to take over, and has the old program go on. It returns only if that is impossible.
func (p *Part) GiveBack(failure error) error {
	if p.Role != TakingOver {
		return failure
	}
	back := *p
	back.Role, back.Failure = TakingBack, shorten(failure.Error())
	return errors.Join(failure, back.exec(p.oldProgram))
}

// Commit must precede the first step that outdates the state. GiveBack does nothing from then on.
func (p *Part) Commit() {
	p.Role = ""
	(&Descriptors{p.state, p.oldProgram}).Close()
}

// IsCommitted reports whether Commit has been called.
func (p *Part) IsCommitted() bool { return p.Role == "" }
