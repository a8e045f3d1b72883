package transport

import (
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/wire"
)

func TestNoSingleClockExpiresACredentialOrProlongsIt(t *testing.T) {
	const day, right, down = 24 * time.Hour, 0, -1
	for name, c := range map[string]struct {
		left, own time.Duration
		others    []time.Duration
		want      string
	}{
		"one is ahead":                    {30 * day, 60 * day, []time.Duration{right, right}, "admitted"},
		"one is ahead, and one down":      {30 * day, 60 * day, []time.Duration{right, down}, "admitted"},
		"one is ahead, and all else down": {30 * day, 60 * day, []time.Duration{down, down}, "asked to try again"},
		"all are right":                   {-day, right, []time.Duration{right, right}, "barred"},
		"another is behind":               {-day, right, []time.Duration{right, -60 * day}, "barred"},
	} {
		t.Run(name, func(t *testing.T) {
			issue := newIssuer(t)
			start := func(offset time.Duration, others []string) string {
				if offset == down {
					return "127.0.0.1:1"
				}
				n := issue(as(credential.Server))
				n.Self, n.trust.clock = freeAddress(t), func() time.Time { return time.Now().Add(offset) }
				n.Consult(append(others, n.Self))
				serveOn(t, n, n.Self, echo)
				return n.Self
			}
			address := start(c.own, []string{start(c.others[0], nil), start(c.others[1], nil)})
			client := issue(until(as(credential.Render), time.Now().Add(c.left)))
			err := hello(t.Context(), client, address)
			for c.want != "asked to try again" && wire.Passing(err) { // On a slow machine the others may answer too late.
				time.Sleep(100 * time.Millisecond)
				err = hello(t.Context(), client, address)
			}
			if !map[string]bool{"admitted": err == nil, "barred": wire.Barred(err), "asked to try again": wire.Passing(err)}[c.want] {
				t.Errorf("the client should be %s, and got %v", c.want, err)
			}
		})
	}
}
