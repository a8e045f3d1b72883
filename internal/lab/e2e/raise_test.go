package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// bd3f0ca6, of level 3, saved frames 1 to 3 in both directories. After the time in the file since, it saved
// all again in whole. In touched it saved only two again, and touched the third.
const takesAcrossTheRaise = `
cd "$0/mnt/0"
since=$(<"$0/since")
mkdir copy
verdict() {
	for _ in {1..100}; do # Word of the last close takes a moment.
		name=look-$((++looks))
		mkdir "$1/.snap/$name"
		said=$(realmfs snapshot frames "$1" "$name" --range 1-3 --trust '*.bgeo' --since "$since" --json 2>&1) || true
		[[ $said == *'still being'* || $said == *'"unfinished"'* ]] || break
	done
	[[ $said == *"\"verdict\": \"$2\""* ]] || { echo "$1 is not $2: $said"; return 1; }
}
verdict touched mixed
verdict whole complete
mkdir notes # At level 4 the mount itself checks what a removal expects, also of the files that it has written.
for text in one another; do echo $text >notes/text; realmfs sync notes copied-notes; done
realmfs snapshot purge notes --yes
until realmfs upgrade finish --dir "$0"; do ((++tries < 100)); sleep 0.3; done
verdict whole complete
verdict touched mixed
realmfs sync "touched/.snap/$name" copy
verdict copy mixed
`

// The ports in the data need a network namespace.
func TestHalfATakeShowsAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	labtest.NeedFUSE(t)
	for _, tool := range []string{"ip", "unshare", "xz"} {
		labtest.NeedTool(t, tool)
	}
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root is sure to get a network namespace")
	}
	dir := labtest.Dir(t)
	labtest.Adopt(t, dir)
	script := `ip link set lo up; tar -C "$0" -xf testdata/half-a-take-of-level-3.tar.xz
		trap 'cd /; realmfs down --dir "$0"' EXIT
		realmfs up --dir "$0" --detach` + takesAcrossTheRaise
	cmd := exec.CommandContext(t.Context(), "unshare", "--net", "bash", "-euc", "looks=0 tries=0; "+script, dir)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Dir(labtest.Binary(t))+":"+os.Getenv("PATH"))
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
