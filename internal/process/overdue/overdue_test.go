package overdue

import (
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// lines is a log's output.
type lines chan string

func (l lines) Write(line []byte) (int, error) { l <- string(line); return len(line), nil }

// serve is a request that takes some time. It returns the place where it has waited.
func serve(w *Watch, takes time.Duration) string {
	defer w.Begin().End()
	time.Sleep(takes)
	_, _, line, _ := runtime.Caller(0)
	return fmt.Sprintf("overdue/overdue_test.go:%d", line-1)
}

func TestOnlyRequestsThatHaveWaitedFiveSecondsAreLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := make(lines, 100)
		w := NewWatch(slog.New(slog.NewTextHandler(log, nil)))
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() { serve(w, 4900*time.Millisecond) })
			time.Sleep(300 * time.Millisecond)
		}
		if requests.Wait(); len(log) != 0 {
			t.Fatal(<-log)
		}

		requests.Go(func() { serve(w, time.Minute) })
		requests.Go(func() { time.Sleep(4 * time.Second); serve(w, 4*time.Second) })
		place := serve(w, time.Minute)
		if requests.Wait(); len(log) != 1 {
			t.Fatalf("%d lines were logged", len(log))
		}
		if line := <-log; !strings.Contains(line, "requests=2") || strings.Count(line, place) != 2 {
			t.Errorf("the line should have two requests at %s: %s", place, line)
		}
	})
}

func TestAnOutageIsLoggedTwiceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := make(lines, 100)
		w := NewWatch(slog.New(slog.NewTextHandler(log, nil)))
		var requests sync.WaitGroup
		for range 50 {
			requests.Go(func() { serve(w, time.Minute) })
			time.Sleep(1100 * time.Millisecond)
		}
		if requests.Wait(); len(log) != 2 {
			t.Errorf("%d lines were logged", len(log))
		}
	})
}

func BenchmarkRequest(b *testing.B) {
	w := NewWatch(slog.New(slog.DiscardHandler))
	for b.Loop() {
		w.Begin().End()
	}
}
