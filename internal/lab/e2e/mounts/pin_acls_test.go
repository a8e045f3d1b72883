package mounts

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestAUsersTaskLetsNobodyInByDroppingAnACL(t *testing.T) {
	t.Parallel()
	needRoot(t)
	for _, tool := range []string{"setpriv", "setfacl", "python3"} {
		labtest.NeedTool(t, tool)
	}
	playAll(t, scenario{"copies of ACLs", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `as() { setpriv --reuid "$1" --regid "$1" --clear-groups "${@:2}"; }
			task() { as 1001 env PATH=/usr/bin:/bin `+labtest.Binary(t)+` pin --live "$PWD" -- "$@"; }
			stopped() { local said; ! said=$(task sh -c '"$@"; :' - "$@" 2>&1) && [[ $said == *"without its ACL"* ]]; }
			mkdir shot; setfacl -dm u:1002:rw,u:1003:-,u:1001:r,g:2000:r,o::r shot
			echo secret | tee scene shot/scene shot/narrowed open; chmod 644 open; chown -R 1001:1001 .
			setfacl -m u:1002:rw,u:1003:-,o::r scene; setfacl -x u:1002 shot/narrowed; setfacl -m u:1002:r open
			before=$(getfacl -n scene shot/scene shot/narrowed)
			stopped sed -i s/secret/edited/ scene
			stopped sed -i s/secret/edited/ shot/narrowed
			stopped cp -p scene by-cp
			stopped python3 -c 'import shutil; shutil.copy2("scene", "by-python")'
			as 1003 sh -c '! cat by-cp && ! cat by-python'
			task sed -i s/secret/edited/ shot/scene open
			task cp -p shot/scene shot/copy
			[[ $(getfacl -n scene shot/scene shot/narrowed) == "$before" && $(getfacl -cn shot/copy) == $(getfacl -cn shot/scene) ]]`)
	}})
}
