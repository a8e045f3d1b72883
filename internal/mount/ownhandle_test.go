package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestAReadThroughTheMountsOwnHandleIsRefused(t *testing.T) {
	if _, status := new(fileSystem).Read(nil, &fuse.ReadIn{Fh: ownHandles + 1, Size: 1}, make([]byte, 1)); status != fuse.EIO {
		t.Errorf("it gave %v", status)
	}
}
