// Realmfs is a distributed file system with instant, consistent snapshots of
// any directory. This one program is its servers, its mount and its tools.
package main

import (
	"os"

	"github.com/realmfs/realmfs/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args)) }
