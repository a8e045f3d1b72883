package local

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

func (c *Cluster) consoleURLPath() string { return filepath.Join(c.Dir, "run", "console.url") }

// StartConsole starts the web console unless it is running, and returns its address
// with the token. Both are new with each start.
func (c *Cluster) StartConsole(ctx context.Context) (url string, err error) {
	node := Node{Console, 0}
	unlock, err := lockDir(c.Dir)
	if err != nil {
		return "", err
	}
	defer unlock()
	if gone(c.Process(node)) {
		if err := os.Remove(c.consoleURLPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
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
