package copier

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"path"
	"slices"
	"strings"
)

// A copy uses some names for a moment, and the next run removes any that a crash has left. They
// end in a checksum, so that no name which a person or another program has chosen passes for one.
const (
	temporaryPrefix = ".realmfs-sync-"
	randomLength    = 18
)

func temporaryName() string { return withChecksum(temporaryPrefix + rand.Text()[:randomLength]) }

func withChecksum(stem string) string {
	return fmt.Sprintf("%s%08X", stem, crc32.ChecksumIEEE([]byte(stem)))
}

func isTemporary(p string) bool {
	const stem = len(temporaryPrefix) + randomLength
	name := path.Base(p)
	return strings.HasPrefix(name, temporaryPrefix) && len(name) > stem && name == withChecksum(name[:stem])
}

func isInTemporary(p string) bool { return slices.ContainsFunc(strings.Split(p, "/"), isTemporary) }
