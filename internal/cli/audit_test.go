package cli

import (
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/admin"
)

func TestANameCannotForgeALineOfTheAudit(t *testing.T) {
	var out strings.Builder
	err := printDeeds(&out, []admin.Deed{{Action: "create", Path: "/héron", Snapshot: "a\nb", Client: "\x1b[2K"}})
	if text := out.String(); err != nil || strings.Count(text, "\n") != 2 || strings.Contains(text, "\x1b") || !strings.Contains(text, " /héron ") {
		t.Errorf("printed %q (%v)", text, err)
	}
}

func TestTheAuditTakesNoNameForAFormat(t *testing.T) {
	var out strings.Builder
	err := printDeeds(&out, []admin.Deed{{Action: "delete", Path: "/shot%[", Snapshot: "50%done", Credential: "mallory", Client: "]s"}})
	if err != nil || !strings.Contains(strings.Join(strings.Fields(out.String()), " "), "/shot%[ 50%done mallory - ]s") {
		t.Errorf("printed %q (%v)", &out, err)
	}
}
