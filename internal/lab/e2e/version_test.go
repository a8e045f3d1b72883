package e2e

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
	"github.com/realmfs/realmfs/internal/mount/control"
)

// futureNode greets as a later release would, and returns its address.
func futureNode(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				conn.Write([]byte("realmfs\x63"))
				io.Copy(io.Discard, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestOtherVersionsAreRefusedClearly(t *testing.T) {
	t.Parallel()
	cluster := labtest.Start(t, local.Options{Metas: 1, Shards: 1, Stores: 3, Mounts: 1})
	meta, store := cluster.Address(meta0), cluster.Address(store0)

	dir, err := os.Open(cluster.MountPath(0))
	check(t, err)
	buffer := make([]byte, 1<<14)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, dir.Fd(), control.Ioctl+1, uintptr(unsafe.Pointer(&buffer[0]))); errno != syscall.EPROTONOSUPPORT {
		t.Errorf("the mount answers a later command with %v", errno)
	}
	check(t, dir.Close())
	check(t, cluster.Down())

	future := futureNode(t)
	for _, command := range []string{"status", "stores list", "mount " + labtest.Dir(t), "store --listen " + store + " --data " + t.TempDir()} {
		fails(t, "speaks version 99", append(strings.Fields(command), "--metas", future)...)
	}

	identity := binary.BigEndian.AppendUint32(nil, 99)
	check(t, os.WriteFile(cluster.DataDir(meta0)+"/raft/identity", binary.BigEndian.AppendUint32(identity, crc32.ChecksumIEEE(identity)), 0o600))
	fails(t, "format version 99", "meta", "--data", cluster.DataDir(meta0), "--listen", meta, "--metas", meta, "--shards", "1")

	stamp := fmt.Appendf(nil, "realmfs store format 99 cluster %016x id 1 salt %016x", 1, 1)
	check(t, os.WriteFile(cluster.DataDir(store0)+"/STORE", fmt.Appendf(stamp, " crc %08x\n", crc32.ChecksumIEEE(stamp)), 0o600))
	fails(t, "has format 99", "store", "--data", cluster.DataDir(store0), "--listen", store, "--metas", meta)
}
