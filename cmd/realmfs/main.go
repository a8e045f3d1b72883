// Realmfs is a distributed file system with instant, consistent snapshots of
// any directory. This one program is its servers, its mount and its tools.
package main

import (
	"os"
	"runtime"

	"github.com/realmfs/realmfs/internal/cli"
)

// The kernel gives a signal to the first thread, and wakes no other. A call that waits for a mount in an outage would keep
// the signal's handler from running, so that thread makes no calls.
func init() { runtime.LockOSThread() }

func main() {
	go func() { os.Exit(cli.Main(os.Args)) }()
	select {}
}
