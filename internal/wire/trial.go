package wire

import "os"

// LocalDirs is a trial, for measuring only, and must be the same in all processes.
// A shard then makes deep directories alone. The timeline never hears of them, so
// they cannot be moved, removed or given snapshots of their own.
var LocalDirs = os.Getenv("REALMFS_TRIAL_LOCAL_DIRS") != ""
