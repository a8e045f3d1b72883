package mounts

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

// unpolled opens a file whose growth the mount does not follow, which could hide the zeros.
const unpolled = os.O_RDWR | os.O_SYNC

// The kernel raises its size at the end of these calls, over a last page that it has from before.
func TestAWriteThatLengthensAFileShowsNoZerosForAnotherMountsBytes(t *testing.T) {
	playAll(t,
		scenario{"pwrite", func(t *testing.T, d dirs) {
			testGrowthBeyondAnOldEnd(t, d, 0, func(file *os.File) { writeAt(t, file, 3*page, "z") })
		}},
		scenario{"fallocate", func(t *testing.T, d dirs) {
			testGrowthBeyondAnOldEnd(t, d, 0, func(file *os.File) { check(t, unix.Fallocate(int(file.Fd()), 0, 0, 3*page)) })
		}},
		scenario{"O_SYNC", func(t *testing.T, d dirs) {
			testGrowthBeyondAnOldEnd(t, d, os.O_SYNC, func(file *os.File) { writeAt(t, file, 3*page, "z") })
		}},
		scenario{"O_SYNC in the same page", func(t *testing.T, d dirs) {
			testGrowthBeyondAnOldEnd(t, d, os.O_SYNC, func(file *os.File) { writeAt(t, file, 100, "z") })
		}},
		scenario{"O_SYNC beside a store", testSynchronousGrowthBesideAStore},
		scenario{"an append that a truncation has overtaken", testAppendBesideATruncation},
	)
}

func testGrowthBeyondAnOldEnd(t *testing.T, d dirs, flags int, lengthen func(*os.File)) {
	write(t, d.a+"/log", "first ")
	reader, writer := open(t, d.a+"/log", unpolled), open(t, d.a+"/log", os.O_WRONLY|flags)
	wantSentToBegin(t, reader, "first ")
	write(t, d.b+"/log", "first second")
	lengthen(writer)
	wantSentToBegin(t, reader, "first second")
}

func testSynchronousGrowthBesideAStore(t *testing.T, d dirs) {
	write(t, d.a+"/log", "first ")
	file, other := open(t, d.a+"/log", unpolled), open(t, d.b+"/log", os.O_WRONLY|os.O_SYNC)
	mapShared(t, file, page)[0] = 'F'
	writeAt(t, other, 6, "second")
	writeAt(t, file, 3*page, "z")
	wantSentToBegin(t, file, "First second")
}

// The kernel has chosen the append's place when it first touches its bytes.
func testAppendBesideATruncation(t *testing.T, d dirs) {
	source, err := unix.Mmap(-1, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	check(t, err)
	defer func() { check(t, unix.Munmap(source)) }()
	awaitStall, resume := stallAt(t, source)
	write(t, d.a+"/log", strings.Repeat("x", 5*page))
	appender, written := open(t, d.a+"/log", os.O_WRONLY|os.O_APPEND), make(chan error, 1)
	go func() {
		_, err := appender.Write(source[:1])
		written <- err
	}()
	awaitStall()
	var reader *os.File
	func() {
		defer resume()
		check(t, os.Truncate(d.b+"/log", 100))
		reader = open(t, d.a+"/log", unpolled)
		for range 2 { // The kernel drops the first page that it gets, as it takes the smaller size.
			wantSentToBegin(t, reader, strings.Repeat("x", 100))
		}
		write(t, d.b+"/log", strings.Repeat("x", 2*page))
	}()
	check(t, <-written)
	if sent := wantSentToBegin(t, reader, strings.Repeat("x", 2*page)); len(sent) != 2*page+1 {
		t.Errorf("sendfile gave %d bytes", len(sent))
	}
}

// The read must lower the kernel's size, which it cannot until the allocation is over.
func TestAnAllocationDoesNotWaitForAReadThatWaitsForIt(t *testing.T) {
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	meta := local.Node{Kind: local.Meta}
	file := open(t, cluster.MountPath(0)+"/cache", os.O_CREATE|os.O_WRONLY)
	reader := open(t, file.Name(), unpolled) // Now, so that the mount is not sure of the size that the write leaves.
	writeAt(t, file, 0, strings.Repeat("x", 5*page))
	check(t, errors.Join(file.Sync(), os.Truncate(cluster.MountPath(1)+"/cache", 100), cluster.Pause(meta)))
	began := time.Now()
	// If a call has not got far enough by its turn, the test only shows less.
	together(t, func() error { return unix.Fallocate(int(file.Fd()), 0, 0, 200) }, func() error {
		time.Sleep(client.MaxAge + 100*time.Millisecond)
		_, err := send(reader)
		return err
	}, func() error {
		time.Sleep(client.MaxAge + 400*time.Millisecond)
		return cluster.Resume(meta)
	})
	if took := time.Since(began); took > client.MaxAge+10*time.Second {
		t.Errorf("they took %v, so the read has run into its limit", took)
	}
}

func wantSentToBegin(t *testing.T, file *os.File, want string) []byte {
	t.Helper()
	sent, err := send(file)
	if check(t, err); !bytes.HasPrefix(sent, []byte(want)) {
		t.Fatalf("sendfile gave %d bytes, of which %d are zeros, and they begin with %.20q", len(sent), bytes.Count(sent, []byte{0}), sent)
	}
	return sent
}
