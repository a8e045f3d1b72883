package mounts

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestAUsersTaskThatCannotCopyAnACLLetsNoBarredUserIn(t *testing.T) {
	t.Parallel()
	needRoot(t)
	needProcfs(t)
	for _, tool := range []string{"setpriv", "setfacl", "/usr/bin/python3"} {
		labtest.NeedTool(t, tool)
	}
	playAll(t, scenario{"copies", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `as() { setpriv --reuid $1 --regid $1 --clear-groups "${@:2}"; }
			task() { as 1001 `+labtest.Binary(t)+` pin ../assets --live . -- "$@"; }
			copy() { task /usr/bin/python3 -c 'import shutil, sys; shutil.copy2(*sys.argv[1:])' "$@"; }
			bars=u:1002:rw,u:1003:-,g::-,o::r
			mkdir -p assets shot/heir; cd shot; echo secret | tee ../assets/rig scene theirs open
			chown -R 1001:1001 .; chown 1002:1002 theirs
			setfacl -m $bars ../assets/rig scene theirs; setfacl -dm $bars heir; setfacl -m u:1002:r open
			task cp -p scene by-cp && exit 1
			copy scene by-python && exit 1
			copy ../assets/rig rig && exit 1
			copy open harmless; as 1003 cat harmless
			setfacl -m u:1002:rw open; copy open shared
			copy scene heir/scene; as 1002 cat heir/scene
			task sed -i s/secret/edited/ scene theirs
			for file in by-cp by-python rig heir/scene scene theirs; do as 1003 test -s $file -a ! -r $file; done
			task chmod 664 by-cp; as 1003 cat by-cp`)
	}})
}
