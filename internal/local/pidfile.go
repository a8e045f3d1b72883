package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// A node without a pid file could not be stopped, and would hold its directory against the next
// start. So a node waits for a byte on its standard input, which comes once that file is written.
// If its starter dies first, the pipe closes, and the node exits.

// awaitVariable is in the environment of a node that is to wait.
const awaitVariable = "REALMFS_AWAIT_PID_FILE"

// startWithPidFile starts a process, which must call AwaitPidFile.
func startWithPidFile(cmd *exec.Cmd, path string) error {
	cmd.Env = append(cmd.Environ(), awaitVariable+"=1")
	pipe, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	defer pipe.Close()
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() { _ = cmd.Wait() }() // Only reaps it: the log says why it ended.
	if err := replaceFile(path, fmt.Appendln(nil, cmd.Process.Pid)); err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	_, _ = pipe.Write([]byte{0}) // If the process has exited already, its log says why.
	return nil
}

// AwaitPidFile returns at once, unless this process is a node of a local cluster.
func AwaitPidFile() error {
	if os.Getenv(awaitVariable) == "" {
		return nil
	}
	if _, err := os.Stdin.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("'realmfs up' ended before it had written this node's pid file: %w", err)
	}
	return os.Unsetenv(awaitVariable)
}
