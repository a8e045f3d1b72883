package durable

import "github.com/cockroachdb/pebble/v2"

// PebbleFormat is the format of every Pebble on a disk. Pebble converts a database to the format that it is
// opened with, and cannot go back. So only a new level may raise this, and never a newer library.
const PebbleFormat pebble.FormatMajorVersion = 24
