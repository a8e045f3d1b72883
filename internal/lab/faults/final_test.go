package faults

import (
	"slices"
	"testing"
)

func TestStacksAreCutDownToTheKernelsRequests(t *testing.T) {
	const stacks = `goroutine 1 [select]:
github.com/realmfs/realmfs/internal/cli.serve(0x1)
	cli/mount.go:1 +0x1

goroutine 91 [select, 2 minutes]:
github.com/realmfs/realmfs/client/internal/reader.await({0x1, 0x2})
	reader/reader.go:1 +0x1
github.com/realmfs/realmfs/internal/mount.(*fileSystem).Read(0x1, {0x2})
	mount/data.go:1 +0x1
github.com/hanwen/go-fuse/v2/fuse.(*protocolServer).handleRequest(0x1)
	fuse/protocol-server.go:1 +0x1
`
	want := []string{"goroutine 91 [select, 2 minutes]: reader.await < mount.(*fileSystem).Read"}
	if got := requestsIn(stacks); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
