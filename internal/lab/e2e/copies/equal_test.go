package copies

import (
	"os"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/snapshot/copier"
	"github.com/realmfs/realmfs/internal/snapshot/send"
)

// With one worker, the copy compares the file z before it goes on to any subdirectory.
func testSavedMeanwhile(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `mkdir -p shots/{stays,goes}; echo old | tee z shots/{stays,goes}/{old,redone} >/dev/null`)
	syncEqual(t, s.snapshot(t, "monday"), s.second)
	labtest.Shell(t, s.first, `rm -r shots/goes shots/stays/{old,redone}`)
	saved := []string{"stays/new", "stays/redone", "goes/new", "goes/redone"}
	run, err := send.Open(s.snapshot(t, "tuesday"), s.second, copier.Options{
		Workers: 1, ReadBack: copier.Auto, Report: func(copier.Problem) {},
		Suspect: func(string) bool {
			for _, name := range saved {
				if err := os.WriteFile(s.second+"/shots/"+name, []byte("irreplaceable"), 0o644); err != nil {
					t.Error(err)
				}
			}
			return true
		},
	})
	check(t, err)
	defer run.Close()
	result, err := run.Run(t.Context())
	if check(t, err); result.Snapshot != "" {
		t.Error("the snapshot was taken")
	}
	for _, name := range saved {
		if _, err := os.Stat(s.second + "/shots/" + name); err != nil {
			t.Error(err)
		}
	}
	if _, err := os.Stat(s.second + "/shots/stays/old"); err == nil {
		t.Error("what the source has removed is still there")
	}
}

func testNoCommonSnapshot(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `echo a >a; echo b >b; touch -r a b`)
	syncEqual(t, s.snapshot(t, "monday"), s.second)
	labtest.Shell(t, s.first, `rmdir .snap/monday; mv a c; mv b a; mv c b`)
	syncEqual(t, s.snapshot(t, "tuesday"), s.second)
}

func testOddTrees(t *testing.T, s sites) {
	labtest.Shell(t, s.first, `mkdir .realmfs-sync-renames; echo a >a; echo bb >b`)
	syncEqual(t, s.snapshot(t, "monday"), s.second)
	labtest.Shell(t, s.first, `mv a c; mv b a; mv c b`)
	syncEqual(t, s.snapshot(t, "tuesday"), s.second)

	descend := `for i in $(seq 40); do mkdir -p ` + strings.Repeat("d", 250) + `; cd d*; done; `
	labtest.Shell(t, s.first, descend+`echo deep >one; ln one two`)
	if r := outcome(command(t, s.snapshot(t, "wednesday"), s.second)); r.err != nil {
		t.Fatalf("%v\n%.500s", r.err, r.stderr)
	}
	labtest.Shell(t, s.second, descend+`test one -ef two`)
}
