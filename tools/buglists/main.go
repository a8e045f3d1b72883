// Command buglists derives from the bugs' files in journal/ all that lists them. Run it from the
// project's root after adding a bug or changing one's state:
//
//	go run ./tools/buglists
//
// It moves each file to the directory for its state, mends the links to it, and writes the known
// issues in README.md and the indexes of the closed bugs.
package main

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
)

// pages holds the project's Markdown and Go files, by their paths from its root.
type pages map[string]string

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "buglists:", err)
		os.Exit(1)
	}
}

func run() error {
	before, err := readPages(os.DirFS("."))
	if err != nil {
		return err
	}
	after, err := update(before)
	if err != nil {
		return err
	}
	for name, text := range after {
		if text == before[name] {
			continue
		}
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
			return err
		}
	}
	for name := range before {
		if _, kept := after[name]; kept {
			continue
		}
		if err := os.Remove(name); err != nil {
			return err
		}
	}
	return nil
}

func readPages(root fs.FS) (pages, error) {
	all := pages{}
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		// The tests of this command have made-up links.
		if err != nil || strings.HasPrefix(name, "tools/buglists/") || path.Ext(name) != ".md" && path.Ext(name) != ".go" {
			return err
		}
		text, err := fs.ReadFile(root, name)
		all[name] = string(text)
		return err
	})
	return all, err
}

// update returns the pages as they should be.
func update(before pages) (pages, error) {
	bugs, err := findBugs(before)
	if err != nil {
		return nil, err
	}
	after := moveBugs(before, bugs)
	return after, writeLists(after, bugs)
}
