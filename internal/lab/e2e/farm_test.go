package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/farm"
	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestFarmPassesAndItsCheckCanFail(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	if os.Geteuid() != 0 {
		labtest.Skip(t, "a farm with mounts needs root")
	}
	dir := labtest.Dir(t)
	labtest.Adopt(t, dir)
	var report farm.Report
	check(t, json.Unmarshal([]byte(succeeds(t, strings.Fields("farm --json --stores 4 --clients 4 --mount-every 2 --size 1K --dir "+dir+
		" --mix new,rename,rewrite,patch,move,mkdir --phase all,for=3100ms,saves=20,reads=10,snapshots=3,burst=5,launch=2,pulse=2s,whole=true"+
		" --chunk 512 --catalog 30 --libraries 4 --search-path 3 --textures 12 --plates 3"+
		" --phase job,for=4s,task=true,pulse=2s,republish=true,publish=true,saves=2,size=2048")...)), &report))
	for _, op := range []string{"save", "read", "snapshot", "burst", "launch", "whole-snapshot", "context", "task", "publish", "republish", "reread"} {
		if !slices.ContainsFunc(report.Rows, func(row farm.Row) bool { return row.Op == op }) {
			t.Errorf("no %s was timed: %+v", op, report.Rows)
		}
	}

	loads, err := filepath.Glob(filepath.Join(dir, "load-*"))
	check(t, err)
	succeeds(t, "farm", "check", loads[0])
	record := filepath.Join(loads[0], "seq0", "client.0")
	text, err := os.ReadFile(record)
	check(t, err)
	check(t, os.WriteFile(record, bytes.ReplaceAll(text, []byte("64\""), []byte("63\"")), 0o644))
	if out, _, code := run(t, "farm", "check", loads[0]); code == 0 || !strings.Contains(out, "VIOLATION") {
		t.Errorf("readings of short files passed:\n%s", out)
	}
	fails(t, "no such setting", "farm", "--phase", "peak,fro=1s")
}
