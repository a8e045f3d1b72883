package console

import (
	"context"
	"net/http"

	"github.com/realmfs/realmfs/internal/admin"
)

// busiestShown is how many clients the page lists, and how many directories.
const busiestShown = 8

func busiest(ctx context.Context, l *link, r *http.Request) (any, error) {
	return admin.TopThrough(ctx, l.router, admin.TopOptions{Limit: busiestShown, ByBytes: r.FormValue("by") == "bytes"})
}
