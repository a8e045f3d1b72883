package console

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/console/preview"
	"github.com/realmfs/realmfs/internal/process/cache"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

const (
	// maxPreviews is how many frames are copied and decoded at once.
	maxPreviews = 4
	// pictureCacheBytes holds the pictures of a few thousand frames.
	pictureCacheBytes = 256 << 20
	// pictureLimit includes the wait for a turn.
	pictureLimit = 2 * time.Minute
)

// contents names a file's bytes. A frame that several snapshots share has the same name in each.
// A recovery may use a generation again, which the mtime tells apart.
type contents struct {
	ino, generation uint64
	mtime           int64
}

// decoded is what came of decoding a frame. A frame that failed is not tried again.
type decoded struct {
	preview.Pictures
	failure error
}

// gallery makes and keeps the pictures of frames.
type gallery struct {
	tool  *preview.Tool // Nil if it is not installed.
	turns chan struct{}
	made  *cache.Cache[contents, decoded]
}

func newGallery(tool *preview.Tool) *gallery {
	return &gallery{tool, make(chan struct{}, maxPreviews), cache.New[contents, decoded](pictureCacheBytes)}
}

// close waits until no tool is running and no copy of a frame is left, and lets none start.
func (g *gallery) close() {
	for range maxPreviews {
		g.turns <- struct{}{}
	}
}

// jpeg is an answer that is sent as it is.
type jpeg []byte

// picture finds a frame by its number in a snapshot, so no name that a user chose plays a part.
func (g *gallery) picture(ctx context.Context, l *link, r *http.Request) (any, error) {
	sequence, badSequence := strconv.ParseUint(r.FormValue("sequence"), 10, 64)
	ino, badIno := strconv.ParseUint(r.FormValue("ino"), 10, 64)
	if badSequence != nil || badIno != nil || sequence == 0 {
		return nil, problem{http.StatusBadRequest, "The call needs the numbers sequence and ino."}
	}
	if g.tool == nil {
		return nil, problem{http.StatusNotImplemented, "no preview: oiiotool is not installed"}
	}
	open := func(options client.OpenOptions) (*client.File, error) {
		return l.OpenNode(ctx, client.Node{Snapshot: sequence, Ino: ino}, options)
	}
	var result decoded
	err := readFrame(ctx, open, func(frame frames.File, attr client.Attr) (err error) {
		result, err = g.decodeOnce(ctx, frame, attr)
		return err
	})
	switch {
	case errors.Is(err, frames.ErrGivenUp):
		return nil, problem{http.StatusUnprocessableEntity, err.Error()}
	case errors.Is(err, preview.ErrTooSlow):
		return nil, problem{http.StatusServiceUnavailable, err.Error()}
	case err != nil:
		return nil, err
	case errors.Is(result.failure, preview.ErrUnsupported):
		return nil, problem{http.StatusNotImplemented, result.failure.Error()}
	case result.failure != nil:
		return nil, problem{http.StatusUnprocessableEntity, result.failure.Error()}
	case r.FormValue("size") == "view":
		return jpeg(result.View), nil
	}
	return jpeg(result.Thumbnail), nil
}

// decodeOnce decodes a frame once, however many ask for it.
func (g *gallery) decodeOnce(ctx context.Context, frame frames.File, attr client.Attr) (decoded, error) {
	for {
		piece, isNew := g.made.Claim(contents{attr.Node.Ino, attr.Generation, attr.Mtime})
		if isNew {
			result, err := g.decode(ctx, frame)
			g.made.Fill(piece, result, cap(result.View)+cap(result.Thumbnail), err)
			return result, err
		}
		select {
		case <-ctx.Done():
			return decoded{}, ctx.Err()
		case <-piece.Done:
		}
		if piece.Err == nil { // Otherwise its caller may only have given up.
			return piece.Data, nil
		}
	}
}

func (g *gallery) decode(ctx context.Context, frame frames.File) (result decoded, err error) {
	select {
	case g.turns <- struct{}{}:
		defer func() { <-g.turns }()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	result.Pictures, err = g.tool.Make(ctx, frame, frame.Size)
	if errors.Is(err, preview.ErrUnsupported) || errors.Is(err, preview.ErrUndecodable) {
		return decoded{failure: err}, nil
	}
	return result, err
}
