package sim

import (
	"testing"

	"github.com/realmfs/realmfs/client"
)

// These repeat other tests with clients that put the contents of tiny files into their commits.
// Most files here are tiny, so the other tests leave that off, and keep the stores busy.

func TestInlineFaults(t *testing.T) {
	forSeeds(t, 1, withInline(func(t *trial) error { return newFarm(t, nil).run() }))
}

func TestInlineModel(t *testing.T) { forSeeds(t, 1, withInline(modelTrial((*worker).planAny))) }

func TestInlineRestores(t *testing.T) {
	forSeeds(t, 1, withInline(modelTrial((*worker).planForRestores)))
}

// withInline gives the clients different limits in turn, so that they meet each other's objects.
func withInline(test func(*trial) error) func(*trial) error {
	return func(t *trial) error {
		limits := []int64{client.MaxInlineBytes, 300, client.MaxInlineBytes, 0}
		t.configure = func(config *client.Config) {
			last := config.Name[len(config.Name)-1]
			config.InlineBytes = limits[int(last)%len(limits)]
		}
		return test(t)
	}
}
