package local

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

func (c *Cluster) consoleURLPath() string { return filepath.Join(c.Dir, "run", "console.url") }

// StartConsole starts the web console unless it is running, and returns its address
// with the token. It keeps those of its last run, as far as "realmfs console" does.
func (c *Cluster) StartConsole(ctx context.Context) (url string, err error) {
	node := Node{Console, 0}
	unlock, err := lockDir(c.Dir)
	if err != nil {
		return "", err
	}
	defer unlock()
	if gone(c.Process(node)) {
		// The console reads its old address. Without the newline, that does not pass for the new one.
		if text, _ := os.ReadFile(c.consoleURLPath()); strings.HasSuffix(string(text), "\n") {
			if err := os.Truncate(c.consoleURLPath(), int64(len(text)-1)); err != nil {
				return "", err
			}
		}
		if err := c.Start(node); err != nil {
			return "", err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeLimit)
	defer cancel()
	err = c.probeUntil(ctx, node, func(context.Context) error {
		text, _ := os.ReadFile(c.consoleURLPath())
		if line, whole := strings.CutSuffix(string(text), "\n"); whole {
			url = line
			return nil
		}
		return errors.New("it has not said where it listens")
	})
	return url, err
}
