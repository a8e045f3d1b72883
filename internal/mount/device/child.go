package device

import (
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// The mount needs another process for two things: as its guard (guard.go), and to make the namespaces in which
// a user's mount is copied (private.go). That is this program again, since a small container image has no other.

// childName is the child's first argument. It lacks the program's name, so that killing all processes by that name spares the guard.
const childName = "fuse-guard"

func childCommand() *exec.Cmd {
	return &exec.Cmd{Path: "/proc/self/exe", Args: []string{childName}, Dir: "/", Env: []string{"GOMAXPROCS=1"}}
}

// This is in init so that every program that can mount can be the child, a test too.
func init() {
	if len(os.Args) == 1 && os.Args[0] == childName {
		runChild()
	}
}

// runChild prints a line when it is ready. At SIGHUP or at the end of its input, it
// aborts the connection whose abort file is its descriptor 3, and exits.
func runChild() {
	const abortFile = 3
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM)
	end := make(chan os.Signal, 1)
	signal.Notify(end, syscall.SIGHUP)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // An error is an end too.
		end <- syscall.SIGHUP
	}()
	_, _ = os.Stdout.WriteString("\n") // The parent notices if it is missing.
	<-end
	_, _ = syscall.Write(abortFile, []byte("1")) // The connection may have ended already.
	syscall.Exit(0)
}
