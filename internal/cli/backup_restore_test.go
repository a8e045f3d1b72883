package cli

import (
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/meta/backup"
)

func TestAnOlderBackupIsAdvisedBeforeMissingData(t *testing.T) {
	advice := new(backupRestoreFlags).advise(backup.ErrExpired).Error()
	if first, _, _ := strings.Cut(advice, "--accept-missing-data"); !strings.Contains(first, "older") {
		t.Errorf("it says %q", advice)
	}
}
