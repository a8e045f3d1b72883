package copier

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"path"
	"regexp"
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

// oldTemporary matches those of releases up to format level 4. A person could choose one too, so it goes only where a snapshot keeps it.
var oldTemporary = regexp.MustCompile(`^\.realmfs-sync-[A-Z2-7]{26}$`)

func (o *Options) isOldTemporary(p string) bool {
	return o.DestinationMarks != nil && oldTemporary.MatchString(path.Base(p))
}
