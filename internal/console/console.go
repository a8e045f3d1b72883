// Package console serves the web console: a page of plain HTML, CSS and JavaScript
// that is embedded in the program, and the JSON behind it. It stores nothing, and
// opens a session with the cluster only once somebody looks. Verdicts and pictures are
// made in its memory while a page is open.
//
// It acts with all the rights of its credential, so every call needs the token, reads too.
// The page takes that from the fragment of its address, which browsers send to no
// server, and puts it in a header. There is no cookie, so another site cannot forge a request.
package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/admin"
	"github.com/realmfs/realmfs/internal/console/preview"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/lobby"
)

const (
	maxRequest = 16 << 10
	// askLimit is for calls that are quick unless the cluster is in trouble.
	askLimit = 15 * time.Second
	// workLimit is for those that take time in proportion to a tree or its changes.
	workLimit = 10 * time.Minute
)

//go:embed page
var page embed.FS

// Config says which cluster to show, and to whom.
type Config struct {
	Network wire.Network
	Metas   []string
	Status  func(context.Context) (*admin.Report, error)
	Token   string
	UID     uint32 // Owns the snapshots and holds that are made here.
	Log     *slog.Logger
}

type console struct {
	Config
	link   cached[*link]
	health cached[*admin.Report]
	latest atomic.Pointer[admin.Report] // The last that health gave.

	finder  finder
	checker checker
	gallery *gallery
}

// link is the console's way into the cluster.
type link struct {
	*client.Client
	router *wire.Router
}

// cached lets all who ask at about the same time share one answer.
type cached[T any] struct {
	turn  chan struct{} // Guards the rest.
	value T
	at    time.Time
}

func (c *cached[T]) get(ctx context.Context, life time.Duration, fetch func() (T, error)) (value T, err error) {
	select {
	case c.turn <- struct{}{}:
		defer func() { <-c.turn }()
	case <-ctx.Done():
		return value, ctx.Err()
	}
	if c.at.IsZero() || life > 0 && time.Since(c.at) > life {
		if value, err = fetch(); err != nil {
			return value, err
		}
		c.value, c.at = value, time.Now()
	}
	return c.value, nil
}

func newConsole(config Config, tool *preview.Tool) *console {
	c := &console{Config: config, gallery: newGallery(tool)}
	c.link.turn, c.health.turn = make(chan struct{}, 1), make(chan struct{}, 1)
	c.finder.wake, c.checker.wake, c.checker.wakeComparing = make(chan search), make(chan *link, 1), make(chan *link, 1)
	return c
}

// Serve answers until the context ends.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	c := newConsole(config, preview.Find())
	ctx, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	workers.Go(func() { c.finder.run(ctx) })
	workers.Go(func() { c.checker.run(ctx) })
	server := &http.Server{
		Handler: c.routes(), ReadHeaderTimeout: askLimit, IdleTimeout: time.Minute,
		MaxHeaderBytes: 64 << 10, ConnState: lobby.ForHTTP(),
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	err := server.Serve(listener)
	stop()
	workers.Wait()
	c.gallery.close()
	c.link.turn <- struct{}{} // For good, so that nobody connects after this.
	if l := c.link.value; l != nil {
		closing, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = l.Close(closing) // It has written nothing that could be lost.
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func (c *console) connect(ctx context.Context) (*link, error) {
	return c.link.get(ctx, 0, func() (l *link, err error) {
		l = &link{}
		if l.router, err = wire.Discover(ctx, wire.NewNode(c.Network), c.Metas); err == nil {
			l.Client, err = client.Connect(ctx, client.Config{Metas: c.Metas, Network: c.Network, Name: "web console", Log: c.Log})
		}
		return l, err
	})
}

func (c *console) routes() http.Handler {
	files, _ := fs.Sub(page, "page")
	routes := http.NewServeMux()
	routes.Handle("GET /", http.FileServerFS(files))
	routes.Handle("GET /api/health", c.answer(askLimit, c.status))
	routes.Handle("GET /api/top", c.answer(askLimit, c.linked(busiest)))
	routes.Handle("GET /api/space", c.answer(askLimit, c.linked(space)))
	routes.Handle("GET /api/saves", c.answer(askLimit, c.linked(saveTimes)))
	routes.Handle("GET /api/shots", c.answer(askLimit, c.linked(c.shots)))
	routes.Handle("GET /api/history", c.answer(askLimit, c.linked(c.historyOf)))
	routes.Handle("GET /api/takes", c.answer(workLimit, c.linked(liveTakes)))
	routes.Handle("GET /api/frames", c.answer(workLimit, c.onSnapshot(c.review)))
	routes.Handle("GET /api/picture", c.answer(pictureLimit, c.linked(c.gallery.picture)))
	routes.Handle("GET /api/who", c.answer(askLimit, c.onSnapshot(who)))
	routes.Handle("GET /api/frees", c.answer(workLimit, c.onSnapshot(frees)))
	routes.Handle("GET /api/diff", c.answer(workLimit, c.onSnapshot(diff)))
	routes.Handle("POST /api/snapshot", c.answer(askLimit, c.linked(c.create)))
	routes.Handle("POST /api/range", c.answer(askLimit, c.linked(declareRange)))
	routes.Handle("POST /api/hold", c.answer(askLimit, c.onSnapshot(c.hold)))
	routes.Handle("POST /api/release", c.answer(askLimit, c.onSnapshot(c.release)))
	routes.Handle("POST /api/rollback", c.answer(workLimit, c.linked(c.rollback)))
	guarded := http.NewCrossOriginProtection().Handler(routes)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src 'self' blob:; frame-ancestors 'none'; base-uri 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		guarded.ServeHTTP(w, r)
	})
}

// problem is an error that is the caller's, in words for them.
type problem struct {
	status int
	text   string
}

func (p problem) Error() string { return p.text }

type handler func(context.Context, *http.Request) (any, error)

// answer checks the token, and turns any result but a picture into JSON.
func (c *console) answer(limit time.Duration, handle handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), limit)
		defer cancel()
		r.Body = http.MaxBytesReader(w, r.Body, maxRequest)
		var result any
		var err error = problem{http.StatusUnauthorized, "Open the whole address that realmfs printed, with its token."}
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.Token)) == 1 {
			if result, err = handle(ctx, r); r.Method == http.MethodPost {
				c.Log.Info("change", "call", r.URL.Path, "arguments", r.Form.Encode(), "from", r.RemoteAddr, "error", err)
			}
		}
		if picture, ok := result.(jpeg); ok {
			w.Header().Set("Content-Type", "image/jpeg")
			_, _ = w.Write(picture) // If the browser has gone, there is nobody to tell.
			return
		}
		w.Header().Set("Content-Type", "application/json")
		if err != nil {
			p := explain(err)
			if p.status == http.StatusGatewayTimeout && r.Method == http.MethodPost {
				p.text += " The change may still take effect."
			}
			w.WriteHeader(p.status)
			result = map[string]string{"error": p.text}
		}
		_ = json.NewEncoder(w).Encode(result) // If the browser has gone, there is nobody to tell.
	})
}

func explain(err error) problem {
	if p, ok := errors.AsType[problem](err); ok {
		return p
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return problem{http.StatusGatewayTimeout, "The cluster has not answered in time."}
	case errors.Is(err, syscall.ENOENT), errors.Is(err, syscall.ESTALE):
		return problem{http.StatusNotFound, "There is no such directory or snapshot."}
	case errors.Is(err, client.ErrChanged):
		return problem{http.StatusPreconditionFailed, "It has changed since you were asked, so it was not rolled back. Look at the new list, and confirm again."}
	case errors.Is(err, client.ErrIDTaken):
		return problem{http.StatusConflict, "That id belongs to another rollback."}
	case errors.Is(err, client.ErrOutcomeLost):
		return problem{http.StatusGone, "It was begun, but a forced recovery may have undone it. Look at the shot before you roll back again."}
	case errors.Is(err, syscall.ECANCELED):
		return problem{http.StatusConflict, "The rollback was aborted, and changed nothing."}
	case errors.Is(err, syscall.EEXIST):
		return problem{http.StatusConflict, "It has a snapshot of that name already."}
	case errors.Is(err, syscall.ENOTEMPTY):
		return problem{http.StatusConflict, "That would remove a directory with snapshots: " + err.Error() + "."}
	case errors.Is(err, syscall.EINVAL), errors.Is(err, syscall.ENAMETOOLONG):
		return problem{http.StatusBadRequest, `A name must be short, and must not be "." or "..", start with "_", or contain "/".`}
	case errors.Is(err, syscall.ENOTDIR):
		return problem{http.StatusBadRequest, "That is not a live directory."}
	case errors.Is(err, syscall.EROFS):
		return problem{http.StatusBadRequest, "That is not a live directory, or the console's credential is limited to reading."}
	case errors.Is(err, syscall.EACCES):
		return problem{http.StatusForbidden, "The console's credential does not allow that."}
	}
	return problem{http.StatusServiceUnavailable, err.Error()}
}
