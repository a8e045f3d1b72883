package pagecache

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/mount/spans"
)

// play starts with a file of 1,000 bytes, whose page the kernel has.
func play(t *testing.T, scenario func(*testing.T, *toyKernel)) {
	synctest.Test(t, func(t *testing.T) {
		k := newToy(t, 1000)
		k.mustFault()
		scenario(t, k)
		time.Sleep(2 * time.Hour) // Whatever the scenario has put off happens now.
	})
}

func TestPaddingIsDroppedBeforeTheSizeRises(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		k.resize(2000)
		k.follow()
		k.wantSize(2000)
		k.wantCalls("drop", "lengthen")
	})
}

func TestAWriteDropsPaddingOnlyIfThatIsWrong(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		k.Changed(k.ctx, Change{Handle: writer, End: 1500, Written: spans.Of(1500, 1500)})
		k.wantCalls()
		k.resize(2000)
		k.Changed(k.ctx, Change{Handle: writer, End: 3000, Written: spans.Of(3000, 3000)})
		k.wantCalls("drop")
	})
}

func TestAFillWaitsUntilACutHasBeenTaken(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		k.crossings = 5
		k.resize(100)
		k.mustFault()
		k.wantSize(100)
	})
}

func TestNoAnswerChangesTheSizeOfAnOpenFileWithPages(t *testing.T) {
	play(t, func(t *testing.T, k *toyKernel) {
		if !k.discards(100) || !k.discards(2000) || k.discards(1000) {
			t.Error("the kernel may take only an answer with the size that it has")
		}
		k.Release(reader)
		k.Release(writer)
		if k.discards(100) || k.Reaches(101) || !k.MayExceed(999) {
			t.Error("once the file is closed, the kernel may take an answer or not")
		}
	})
}

func TestTheSizeDoesNotRiseDuringACutHoweverLongThatTakes(t *testing.T) {
	for _, lengthen := range []func(*toyKernel){
		func(k *toyKernel) { k.resize(101); k.follow() },
		func(k *toyKernel) { k.answerAppend()() },
	} {
		play(t, func(_ *testing.T, k *toyKernel) {
			time.AfterFunc(time.Hour, hold(k.clearing))
			k.resize(100)
			k.follow()
			k.wantSize(100)
			lengthen(k)
			k.mustFault()
			k.wantSize(101)
		})
	}
}

// The append lands at byte 100, and the kernel will take the size 1,001.
func TestAFillWaitsForAnAppendThatATruncationHasOvertaken(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		k.resize(100)
		time.AfterFunc(shrinkLimit/2, k.answerAppend())
		k.mustFault()
		k.wantSize(101)
	})
}

func TestAFillFailsIfSuchAnAppendDoesNotEnd(t *testing.T) {
	play(t, func(t *testing.T, k *toyKernel) {
		k.resize(100)
		wake := k.answerAppend()
		time.Sleep(time.Hour)
		k.follow() // It lowers the size, which does not make the page safe.
		if err := k.fault(); !errors.Is(err, syscall.ESTALE) {
			t.Errorf("the fill gave %v", err)
		}
		wake()
		k.mustFault()
	})
}

func TestAFillOutwaitsAWriteThatWaitsForTheServers(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		k.answerAppend()()
		k.resize(100)
		unlock := hold(k.inodeLock)
		k.BeginChange(k.ctx)
		time.AfterFunc(time.Minute, func() { k.EndChange(); unlock() })
		k.mustFault()
	})
}

func TestTheSizeDoesNotRiseBeforeATruncationIsOver(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		unlock := hold(k.inodeLock)
		size := k.Imposed(client.Attr{Size: 100}, true)
		time.AfterFunc(lockPatience/2, func() {
			k.step("", func() { k.kernelSize = size })
			unlock()
		})
		k.resize(2000)
		k.follow()
		time.Sleep(time.Second)
		k.wantSize(2000)
	})
}

func TestAChmodLeavesTheSizeAlone(t *testing.T) {
	play(t, func(t *testing.T, k *toyKernel) {
		if size := k.Imposed(client.Attr{Size: 2000}, false); size != 1000 {
			t.Errorf("its answer has the size %d", size)
		}
	})
}

func TestAMountThatCannotReachItselfGivesAnError(t *testing.T) {
	play(t, func(t *testing.T, k *toyKernel) {
		k.unreachable = true
		k.resize(100)
		if err := k.fault(); client.Errno(err) != syscall.ESTALE {
			t.Errorf("the fill gave %v", err)
		}
		if k.discards(100) {
			t.Error("nothing else can lower the size, and yet answers may not")
		}
	})
}

func TestASaveOfAFileWithoutPagesCostsNoCall(t *testing.T) {
	k := newToy(t, 1000)
	k.Emptied(client.Attr{})
	k.step("", func() { k.fileSize, k.kernelSize = 0, 0 })
	if err := k.Follow(t.Context(), client.Attr{}, Need{}); err != nil || k.discards(0) {
		t.Errorf("the answer to an fstat is discarded, or %v", err)
	}
	k.answerAppend()()
	k.wantCalls()
}

func TestAMappableFileIsToldNoNewMtime(t *testing.T) {
	k := newToy(t, 0)
	k.Open(3, Access{Mappable: true})
	written, chmodded := fuse.Attr{Mtime: 5}, fuse.Attr{Mtime: 5, Mode: 0o600}
	k.Tell(client.Attr{}, &written)
	k.Tell(client.Attr{}, &chmodded)
	if written.Mtime != 0 || chmodded.Mtime != 5 {
		t.Errorf("the mtime is %d after a write, and %d after a chmod", written.Mtime, chmodded.Mtime)
	}
}

func TestReadersByChoiceAreWaitedForBeforeTheSizeRises(t *testing.T) {
	for name, rise := range map[string]func(*toyKernel){
		"another mount's append": (*toyKernel).follow,
		"this mount's":           func(k *toyKernel) { k.Changed(k.ctx, Change{Handle: writer, End: 2000, Written: spans.Of(1000, 2000)}) },
	} {
		for _, want := range []time.Duration{0, readerGrace} {
			play(t, func(t *testing.T, k *toyKernel) {
				k.Opened(Access{ByChoice: want > 0})
				k.resize(2000)
				began := time.Now()
				if rise(k); time.Since(began) != want {
					t.Errorf("%s took %v, want %v", name, time.Since(began), want)
				}
			})
		}
	}
}

func TestACachedWriteUncoversNoPaddingHoweverLongItsDropTakes(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		time.AfterFunc(time.Minute, hold(k.pageLock))
		k.resize(3000)
		k.Changed(k.ctx, Change{Handle: writer, End: 3000, Written: spans.Of(2999, 3000), HoldsPages: true})
		k.step("answer", func() { k.kernelSize = 3000 })
	})
}

func TestACachedWriteDoesNotWaitForAPageThatItKeepsLocked(t *testing.T) {
	play(t, func(_ *testing.T, k *toyKernel) {
		defer hold(k.pageLock)()
		k.step("evict", func() { k.cached = false })
		k.resize(3000)
		k.Changed(k.ctx, Change{Handle: writer, End: 3000, Written: spans.Of(2999, 3000), HoldsPages: true})
		k.wantCalls("evict")
	})
}

// faultToWrite begins a fill under rule 6, after another mount's append.
func (k *toyKernel) faultToWrite() error {
	defer hold(k.pageLock)()
	k.step("", func() { k.cached = false })
	k.resize(2000)
	return k.AwaitSize(k.ctx, firstPage, func() (client.Attr, error) { return k.Stat(k.ctx) })
}

func TestAFillWaitsUntilTheSizeCoversItsBytes(t *testing.T) {
	play(t, func(t *testing.T, k *toyKernel) {
		k.BeginChange(k.ctx) // It waits for the servers, with the inode locked.
		time.AfterFunc(time.Minute, hold(k.rising))
		if err := k.faultToWrite(); err != nil {
			t.Error(err)
		}
		k.wantSize(2000)
	})
}

func TestAFillFailsUnlessTheSizeIsKnownToCoverItsBytes(t *testing.T) {
	for name, hinder := range map[string]func(*toyKernel){
		"a write has the inode's lock": func(k *toyKernel) { time.AfterFunc(time.Minute, hold(k.rising)) },
		"the size cannot be measured":  func(k *toyKernel) { k.unreachable = true },
	} {
		play(t, func(t *testing.T, k *toyKernel) {
			hinder(k)
			if err := k.faultToWrite(); !errors.Is(err, syscall.EINTR) {
				t.Errorf("%s: %v", name, err)
			}
			time.Sleep(time.Hour)
			if err := k.faultToWrite(); err != nil {
				t.Errorf("%s, and the next try gives %v", name, err)
			}
		})
	}
}

// The cut has been taken, and is yet to clear the page, when the file is to grow and a fault locks that page.
func TestAFillNeverWaitsForACutThatWaitsForItsPage(t *testing.T) {
	for name, admit := range map[string]func(*toyKernel) (done func()){
		"another mount": func(k *toyKernel) func() { return hold(k.lease) },
		"this mount":    func(k *toyKernel) func() { k.BeginChange(k.ctx); return k.EndChange },
	} {
		play(t, func(t *testing.T, k *toyKernel) {
			k.Open(3, Access{Mappable: true})
			resume := hold(k.clearing)
			k.resize(100)
			k.follow()
			go func() {
				defer admit(k)()
				k.resize(2000)
			}()
			synctest.Wait()
			defer hold(k.pageLock)()
			resume()
			if err := k.AwaitSize(k.ctx, firstPage, func() (client.Attr, error) { return k.Stat(k.ctx) }); err != nil {
				t.Errorf("beside a write of %s: %v", name, err)
			}
		})
	}
}

// A write has given the kernel the same size, so no measurement shows that the rise has been taken.
func TestAFillNeverWaitsForARiseThatWaitsForItsPage(t *testing.T) {
	play(t, func(t *testing.T, k *toyKernel) {
		k.answerAppend()()
		defer hold(k.pageLock)()
		k.step("", func() { k.cached = false })
		k.Stall(firstPage, k.follow)
		k.resize(100)
		if _, err := k.Fill(k.ctx, firstPage, func() (int, error) { return 100, nil }); err != nil {
			t.Error(err)
		}
	})
}
