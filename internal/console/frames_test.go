package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image"
	"image/png"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/console/preview"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// listedVerdict asks as a page does, twice, and returns the verdict on the first shot.
func listedVerdict(t *testing.T, c *console, l *link) frames.Verdict {
	var answer any
	for range 2 {
		time.Sleep(2 * statusLife)
		_, err := c.status(t.Context(), nil)
		must(t, err)
		answer, err = c.shots(t.Context(), l, nil)
		must(t, err)
	}
	return answer.(shotList).Shots[0].Verdict.Kind
}

// The stores have the frame all along, so that only the shard's word can change the verdict.
func TestAGivenUpFrameCountsAsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := sim.Start(t, sim.Options{Shards: 1})
		ctx, l := t.Context(), &link{cluster.Connect("console"), cluster.Router}
		c, network := newConsole(Config{}, &preview.Tool{}), cluster.Net.Node("status")
		c.Status = func(ctx context.Context) (*admin.Report, error) {
			return admin.Status(ctx, network, admin.Target{Metas: sim.Names(cluster.Metas)})
		}
		go c.checker.run(ctx)
		var frame bytes.Buffer
		must(t, png.Encode(&frame, image.NewGray(image.Rect(0, 0, 8, 8))))
		must(t, l.FS().WriteFile(ctx, "beauty.1001.png", frame.Bytes()))
		must(t, l.SetXattr(ctx, client.Root, frames.RangeAttribute, []byte("1001"), 0))
		snapshot, err := l.CreateSnapshot(ctx, client.Root, "review", client.SnapshotOptions{})
		must(t, err)
		damaged := func() frames.Ranges {
			report, err := survey(ctx, subject{link: l, Snapshot: snapshot, dir: client.Root})
			must(t, err)
			return report.Sequences[0].Damaged
		}
		attr, err := l.FS().Stat(ctx, "beauty.1001.png")
		must(t, err)
		remembered, _ := c.gallery.made.Claim(contents{attr.Node.Ino, attr.Generation, attr.Mtime})
		c.gallery.made.Fill(remembered, decoded{}, 0, nil)
		picture := httptest.NewRequest(http.MethodGet, fmt.Sprintf("/?sequence=%d&ino=%d", snapshot.Sequence, attr.Node.Ino), nil)
		if _, err := c.gallery.picture(ctx, l, picture); err != nil || len(damaged()) > 0 || listedVerdict(t, c, l) != frames.Complete {
			t.Fatalf("%v count as damaged from the start, and the picture gives %v", damaged(), err)
		}

		shard, header := realm.Shard(1), &pb.Header{Shard: 1}
		file, err := wire.Stat.Ask(ctx, cluster.Router, shard, &pb.StatRequest{Header: header, Ino: attr.Node.Ino, Objects: 1})
		must(t, err)
		cluster.Net.SetHook(func(call simnet.Call) simnet.Fate {
			return simnet.Fate{DropRequest: call.Request.Method == wire.Found.ID}
		})
		_, err = wire.GiveUp.Ask(ctx, cluster.Router, shard, &pb.LossRequest{Header: header, Versions: []*pb.Version{file.Objects[0].Version}})
		must(t, err)
		if len(damaged()) == 0 {
			t.Error("the frame counts as whole")
		}
		if kind := listedVerdict(t, c, l); kind != frames.Unfinished {
			t.Errorf("the list still says %s", kind)
		}
		if _, err := c.gallery.picture(ctx, l, picture); !errors.As(err, new(problem)) {
			t.Errorf("its remembered picture gives %v", err)
		}
	})
}

// A frame directory that is the same in the snapshots before and after is not listed, and may yet be read.
func TestAFrameIsReadWithoutAListingOfItsDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := sim.Start(t, sim.Options{Shards: 1})
		ctx, l := t.Context(), &link{cluster.Connect("console"), cluster.Router}
		var frame bytes.Buffer
		must(t, png.Encode(&frame, image.NewGray(image.Rect(0, 0, 8, 8))))
		must(t, l.SetXattr(ctx, client.Root, frames.RangeAttribute, []byte("1-2"), 0))
		verdict := func(top, name string) frames.Verdict {
			dir, err := l.FS().Stat(ctx, top)
			must(t, err)
			snapshot, err := l.CreateSnapshot(ctx, dir.Node, name, client.SnapshotOptions{})
			must(t, err)
			report, err := survey(ctx, subject{link: l, Snapshot: snapshot, dir: dir.Node})
			must(t, err)
			return report.Verdict
		}
		for i, want := range []frames.Verdict{frames.Unfinished, frames.Complete, frames.Mixed, frames.Mixed} {
			dir := fmt.Sprint("shot/000", min(i+1, 2))
			must(t, errors.Join(l.FS().MkdirAll(ctx, dir, 0o755), l.FS().WriteFile(ctx, dir+"/beauty.png", frame.Bytes())))
			if got := verdict("/", fmt.Sprint(i)); got != want {
				t.Errorf("snapshot %d is %s", i, got)
			}
		}
		earlier, err := l.FindSnapshot(ctx, client.Root, "1")
		must(t, err)
		unlisted := newSnapshotTree(ctx, subject{link: l, Snapshot: earlier, dir: client.Root})
		must(t, errors.Join(unlisted.Read("shot/0001/beauty.png", func(frames.File) error { return nil }), unlisted.Probe("shot/0002/beauty.png", 0)))
	})
}

func TestOnlyAChangeIsSaidToBeUndecided(t *testing.T) {
	silent := newConsole(Config{Log: slog.New(slog.DiscardHandler)}, nil).answer(askLimit, func(context.Context, *http.Request) (any, error) {
		return nil, context.DeadlineExceeded
	})
	for _, method := range []string{http.MethodGet, http.MethodPost} {
		request, answer := httptest.NewRequest(method, "/", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer ")
		silent.ServeHTTP(answer, request)
		if text := answer.Body.String(); !strings.Contains(text, "in time") || strings.Contains(text, "take effect") != (method == http.MethodPost) {
			t.Errorf("%s gives %s", method, text)
		}
	}
}
