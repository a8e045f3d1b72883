package mount

import (
	"context"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/realmfs/realmfs/internal/mount/device"
)

func beginRequest(mounted context.Context) request {
	f := &fileSystem{ctx: mounted, kernel: &device.Device{}, table: newTable()}
	return f.begin(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID})
}

func TestARequestThatDoesNotWaitWatchesNobody(t *testing.T) {
	r := beginRequest(t.Context())
	if err := r.ctx.Err(); err != nil {
		t.Errorf("a new request has the error %v", err)
	}
	r.end()
	<-r.ctx.Done()
	if r.life.watch != nil || r.ctx.Err() == nil {
		t.Errorf("after its end, the request has the timer %v and the error %v", r.life.watch, r.ctx.Err())
	}
}

func TestWhatEndsTheWaitOfARequest(t *testing.T) {
	for name, end := range map[string]func(r request, unmount func()){
		"its answer": func(r request, _ func()) { r.end() },
		"an unmount": func(_ request, unmount func()) { unmount() },
	} {
		t.Run(name, func(t *testing.T) {
			mounted, unmount := context.WithCancel(t.Context())
			defer unmount()
			r := beginRequest(mounted)
			defer r.end()
			waiting, cancel := context.WithTimeout(r.ctx, time.Minute)
			defer cancel()
			end(r, unmount)
			<-waiting.Done()
			if waiting.Err() != context.Canceled || r.ctx.Err() == nil {
				t.Errorf("the wait ended with %v, and the request with %v", waiting.Err(), r.ctx.Err())
			}
		})
	}
}
