package transport

import (
	"io"
	"net"
	"testing"
	"time"
)

func socketPair(t *testing.T) (reading socket, writing net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if writing, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { writing.Close(); accepted.Close() })
	return newSocket(accepted), writing
}

// A reader that slept with its socket muted would never be woken for a small frame.
func TestAReaderThatHasPolledIsWokenForOneByte(t *testing.T) {
	reading, writing := socketPair(t)
	_ = reading.SetReadDeadline(time.Now().Add(time.Minute))
	for _, limit := range []time.Duration{time.Minute, time.Millisecond} { // The first byte is found by polling, and then not.
		reading.poller.expect(limit)
		go func() {
			for range 2 {
				time.Sleep(20 * time.Millisecond)
				_, _ = writing.Write([]byte{1})
			}
		}()
		if _, err := io.ReadFull(reading, make([]byte, 2)); err != nil {
			t.Fatalf("after a poll of %v at most: %v", limit, err)
		}
	}
}

func TestPollsThatKeepFailingBecomeRare(t *testing.T) {
	var p poller
	polls := func(reads int, end func()) (count int) {
		for range reads {
			if p.expect(time.Hour); !p.until.IsZero() {
				count++
				end()
			}
		}
		return count
	}
	if got := polls(4*maxPause, p.noteMiss); got > 12 {
		t.Errorf("%d vain polls in %d reads", got, 4*maxPause)
	}
	polls(maxPause+1, p.noteFound)
	if got := polls(100, p.noteFound); got != 100 {
		t.Errorf("%d of 100 reads have polled since that paid again", got)
	}
}
