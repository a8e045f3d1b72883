//go:build knownbugs

package mounts

import (
	"bytes"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

func TestCachedReadsOfShrinkingFiles(t *testing.T) {
	t.Run("saves", func(t *testing.T) {
		known.RacyBug(t, "check-read-beside-overwrite-gives-zeros", func(t *testing.T) {
			playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) { testReadsBesideSaves(t, d, sendAll) }})
		})
	})
	t.Run("appends", func(t *testing.T) {
		known.RacyBug(t, "check-read-beside-overwrite-gives-zeros", func(t *testing.T) {
			playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) {
				write(t, d.a+"/log", "x")
				log, reading := open(t, d.a+"/log", os.O_WRONLY|os.O_APPEND), withoutZeros(sendUnlessStale, d.a+"/log")
				save := func(i int) error { return os.WriteFile(d.b+"/log", bytes.Repeat([]byte("x"), 100+i%2*30000), 0o644) }
				beside(t, repeat(3*time.Second, save), reading, reading, func() error {
					_, err := log.WriteString("x")
					return err
				})
			}})
		})
	})
	t.Run("truncations", func(t *testing.T) {
		known.RacyBug(t, "check-read-beside-overwrite-gives-zeros", func(t *testing.T) {
			playAll(t, scenario{"sendfile", func(t *testing.T, d dirs) { testReadsBesideTruncations(t, d, sendAll) }})
		})
	})
}

// A handle that is opened before the mapping is in use is direct, and its mmap drops all pages.
func TestAReadIntoAMappingStaysBesideAnotherMmap(t *testing.T) {
	known.RacyBug(t, "mount-read-into-mapping-lost", func(t *testing.T) {
		playAll(t, scenario{"mmap", func(t *testing.T, d dirs) {
			early := open(t, d.a+"/copy", os.O_CREATE|os.O_RDWR)
			testReadIntoMapping(t, d, func(string) error { return mapBriefly(early) })
		}})
	})
}

// The write stalls when the kernel has copied its first page, and has sent no request yet. This needs userfaultfd.
func TestAWriteBackSavesNoPartOfAWriteThatIsBeingCopied(t *testing.T) {
	known.RacyBug(t, "write-back-saves-part-of-a-waiting-write", func(t *testing.T) {
		playAll(t, scenario{"stalled", func(t *testing.T, d dirs) {
			page := os.Getpagesize()
			check(t, os.WriteFile(d.a+"/mapped", make([]byte, 2*page), 0o644))
			file := open(t, d.a+"/mapped", os.O_RDWR|os.O_SYNC)
			mapShared(t, file, 2*page)[0] = 1
			source, play := stallingWrite(t)
			play(func() error {
				_, err := file.WriteAt(source[len(source)/2-page:][:2*page], 0)
				return err
			}, func() error { return os.Mkdir(d.a+"/.snap/during", 0o755) })
			if found := bytes.Count([]byte(read(t, d.b+"/.snap/during/mapped")), []byte("x")); found > 0 {
				t.Fatalf("a snapshot holds %d bytes of a write that is under way", found)
			}
		}})
	})
}

// Without userfaultfd it cannot be set up, so it is marked as racy.
func TestAWriteWithRWFDSYNCIsWhole(t *testing.T) {
	known.RacyBug(t, "mount-write-cut-in-half", func(t *testing.T) {
		playAll(t, scenario{"stalled", func(t *testing.T, d dirs) {
			if size := sizeDuringSynchronousWrite(t, d); size != 0 {
				t.Fatalf("a snapshot holds %d bytes of a write that is under way", size)
			}
		}})
	})
}

func TestTheOffsetAfterAnAppendIsTheEnd(t *testing.T) {
	known.Bug(t, "mount-append-goes-to-wrong-place", func(t *testing.T) {
		playAll(t, scenario{"offset", func(t *testing.T, d dirs) {
			file := afterAnotherMountsAppend(t, d, os.O_APPEND)
			_, err := file.WriteString("third")
			offset, seekErr := file.Seek(0, io.SeekCurrent)
			check(t, errors.Join(err, seekErr))
			if want := len("first second third"); offset != int64(want) {
				t.Fatalf("the offset is %d, in a file of %d bytes", offset, want)
			}
		}})
	})
}

// The kernel names no working directory to the mount, until a path leads through it.
func TestGetcwdSeesAnotherMountsMove(t *testing.T) {
	known.Bug(t, "mount-dotdot-acts-in-old-parent", func(t *testing.T) {
		playAll(t, scenario{"getcwd", func(t *testing.T, d dirs) {
			shot := holdShot(t, d)
			check(t, os.Rename(d.a+"/sq1/shot", d.a+"/sq2/shot"))
			if got := pathOf(t, shot); got != d.b+"/sq2/shot" {
				t.Fatalf("the directory is said to be %s", got)
			}
		}})
	})
}

// Only older kernels show it. See scripts/old-kernel.
func TestAMountThatDiesWithItsGuardFreesItsCallers(t *testing.T) {
	known.RacyBug(t, "mount-callers-hang-without-the-guard", func(t *testing.T) {
		cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
		killGuard(t, cluster)
		testKillDuringNotify(t, cluster)
	})
}

// sendUnlessStale allows the error that a page gives if an append needs it, and would uncover its padding.
func sendUnlessStale(path string) ([]byte, error) {
	data, err := sendAll(path)
	if errors.Is(err, syscall.ESTALE) {
		return nil, nil
	}
	return data, err
}
