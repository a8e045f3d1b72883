package copies

import (
	"os"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/known"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/snapshot/purge"
)

func TestAPurgeLeavesAFileThatIsOpenForWriting(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	known.Bug(t, "copies3-sync-and-purge-remove-a-file-that-is-open-for-writing", func(t *testing.T) {
		top := startSite(t).MountPath(0)
		labtest.Shell(t, top, `mkdir shot; echo old >shot/log`)
		log, err := os.OpenFile(top+"/shot/log", os.O_WRONLY|os.O_APPEND, 0)
		check(t, err)
		defer log.Close()
		tree, err := purge.Open(top + "/shot")
		check(t, err)
		defer tree.Close()
		if tree.Remove() == nil {
			t.Error("the purge has removed the open file")
		}
		_, err = log.WriteString("new")
		check(t, err, log.Sync())
	})
}

func TestACopyFitsTheQuotaThatItsOriginalFits(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	known.Bug(t, "copies3-markers-keep-a-copy-from-fitting-its-quota", func(t *testing.T) {
		top, source := startSite(t).MountPath(0), labtest.Dir(t)
		shell(t, top, `mkdir shot; realmfs quota set shot --files 5`)
		labtest.Shell(t, top, `for i in {1..9}; do touch shot/$i || break; done; cp -a shot/. '`+source+`'; rm shot/*`)
		syncEqual(t, source, top+"/shot", "--workers=1")
	})
}
