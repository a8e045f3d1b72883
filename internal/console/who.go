package console

import (
	"context"
	"net/http"
	"strconv"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/process/users"
	"github.com/realmfs/realmfs/internal/take"
)

// writer says who changed a frame's contents last. What was not recorded is empty.
type writer struct {
	Host     string `json:"host"`
	User     string `json:"user"`
	Take     string `json:"take"` // It is "@" and its id if the open directory does not declare it, as with "realmfs who".
	Modified int64  `json:"modified_ms"`
}

// who finds a frame by the argument "ino", as a picture does.
func who(ctx context.Context, s subject) (any, error) {
	ino, err := strconv.ParseUint(s.request.FormValue("ino"), 10, 64)
	if err != nil {
		return nil, problem{http.StatusBadRequest, "The call needs the number ino."}
	}
	attr, err := s.Stat(ctx, client.Node{Snapshot: s.Sequence, Ino: ino}, client.Recent)
	if err != nil {
		return nil, err
	}
	stamp := attr.Provenance().Stamp
	w := writer{Host: stamp.Host, Modified: attr.Mtime / 1e6}
	if stamp.HasUID {
		w.User = users.Names{}.Of(stamp.UID)
	}
	if stamp.Take == 0 {
		return w, nil
	}
	declared, err := take.NewReader(".", sourceOf(ctx, s, unpaced)).Takes()
	w.Take = "@" + strconv.FormatUint(stamp.Take, 10)
	for _, t := range declared {
		if t.ID == stamp.Take {
			w.Take = t.Name
		}
	}
	return w, err
}
