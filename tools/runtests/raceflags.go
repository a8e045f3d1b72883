package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// Under the race detector, pebble records a whole stack for each iterator that it opens on a table, to print if that one leaks.
// With this edit it still finds the leak, but only go test -race says where the iterator was opened.
const (
	stackFunction = "func Stack() []byte {\n"
	stackEdit     = `	if pc, _, _, _ := runtime.Caller(1); runtime.FuncForPC(pc).Name() == "github.com/cockroachdb/pebble/v2.(*fileCacheHandle).addReference" {
		return []byte("go test -race shows where this iterator was opened")
	}
`
)

// raceFlags returns the flags for building with the race detector, without two costs that come with it and check nothing
// of ours (journal/test-time.md). Every package is still watched for races. The toolchain itself is not touched.
func (dir programs) raceFlags(ctx context.Context) ([]string, error) {
	root, err := execute(ctx, "", "go", "env", "GOROOT")
	if err != nil {
		return nil, err
	}
	original := filepath.Join(strings.TrimSpace(root), "src/runtime/debug/stack.go")
	source, err := os.ReadFile(original)
	if err != nil {
		return nil, err
	}
	edited, overlay := filepath.Join(string(dir), "stack.go"), filepath.Join(string(dir), "overlay.json")
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {original: edited}})
	return []string{
			"-race", "-overlay=" + overlay,
			// The detector also brings a check of each use of package unsafe, which protobuf makes for every field.
			"-gcflags=google.golang.org/protobuf/...=-d=checkptr=0",
		}, errors.Join(err, os.WriteFile(overlay, replace, 0o644),
			os.WriteFile(edited, []byte(strings.Replace(string(source), stackFunction, stackFunction+stackEdit, 1)), 0o644))
}
