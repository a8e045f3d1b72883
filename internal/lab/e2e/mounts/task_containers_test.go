package mounts

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

func TestATaskDependsOnlyOnTheNamesBelowItsVolume(t *testing.T) {
	t.Parallel()
	needRoot(t)
	labtest.NeedTool(t, "unshare")
	test := scenario{"volume", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `export realmfs=`+labtest.Binary(t)+` other=`+d.b+` volume=`+t.TempDir()+`/heron
			mkdir -p heron/render/beauty $volume
			unshare --mount bash -euxc 'mount --bind heron $volume; cd /
				task="$realmfs pin --live $volume/render --"
				$task sh -c "mv $other/heron $other/egret && touch $volume/render/1"
				$task $task touch $volume/render/2
				$realmfs pin --live $volume -- touch $volume/render/3
				said=$($task $realmfs pin --live $volume/render/beauty -- sh -c "mv $other/egret/render $other/v1; touch $volume/render/beauty/4; true" 2>&1) && exit 1
				[[ $said == *"was moved"* ]]'`)
	}}
	t.Run("on the host", func(t *testing.T) { playAll(t, test) })
	t.Run("in a container", func(t *testing.T) { playInAContainer(t, test) })
	t.Run("untraced", func(t *testing.T) { playUntraced(t, test) })
}

func TestAContainersTaskPassesAChangedDirectoryByItsOtherGroups(t *testing.T) {
	t.Parallel()
	needRoot(t)
	playInAContainer(t, scenario{"groups", testTaskOfAGroupsMember})
}

func testTaskOfAGroupsMember(t *testing.T, d dirs) {
	labtest.NeedTool(t, "setpriv")
	labtest.Shell(t, d.a, `render() { `+labtest.Binary(t)+` pin show@job --live show/render -- setpriv --reuid 52001 --regid 52001 --groups $1 cp show/scene show/render; }
		mkdir -p show/render; echo scene >show/scene; chmod 777 show/render; mkdir show/.snap/job
		chgrp 3000 show; chmod 770 show
		render 3001 && exit 1
		render 3000`)
}
