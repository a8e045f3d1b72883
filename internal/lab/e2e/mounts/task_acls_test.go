package mounts

import (
	"testing"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// playUsersTasks runs a script in a user's shot, which is beside ../assets. It has 'task', which is hers, and 'alike', which compares the ACLs of files.
// The ACL $bars keeps 1003 out, though its mode alone would not. $disk is her directory on another file system.
func playUsersTasks(t *testing.T, script string) {
	needRoot(t)
	needProcfs(t)
	for _, tool := range []string{"setpriv", "setfacl", "/usr/bin/python3"} {
		labtest.NeedTool(t, tool)
	}
	playAll(t, scenario{"tasks", func(t *testing.T, d dirs) {
		labtest.Shell(t, d.a, `as() { setpriv --reuid $1 --regid $1 --clear-groups "${@:2}"; }
			realmfs=`+labtest.Binary(t)+` bars=u:1002:rw,u:1003:-,g::-,o::r disk=$(mktemp -d)
			trap 'rm -r "$disk"' EXIT
			task() { as 1001 $realmfs pin ../assets --live . -- "$@"; }
			python() { task /usr/bin/python3 -c "import ctypes, errno, os, shutil, sys; access = 'system.posix_acl_access'; $1" "${@:2}"; }
			alike() { for file in "${@:2}"; do [[ $(getfacl -cnp $file) == "$(getfacl -cnp $1)" ]] || { echo "$file has another ACL than $1"; return 1; }; done; }
			mkdir assets shot; cd shot; echo secret | tee ../assets/rig scene $disk/scene
			setfacl -m $bars ../assets/rig scene $disk/scene; chmod 755 $disk; chown -R 1001:1001 . $disk
			`+script)
	}})
}

func TestAUsersTaskCopiesACLsOnEveryFileSystem(t *testing.T) {
	t.Parallel()
	playUsersTasks(t, `copy() { python 'shutil.copy2(*sys.argv[1:])' "$@"; }
		mkdir heir lax; echo secret | tee theirs open; chown -R 1001:1001 .; chown 1002:1002 theirs
		setfacl -m $bars theirs; setfacl -dm $bars heir; setfacl -m u:1002:rw open; setfacl -dm u:1003:rw lax
		for to in . $disk; do
			task cp -p scene $to/by-cp
			copy scene $to/by-python
			task cp -p ../assets/rig $to/rig
			task cp -p $disk/scene $to/from-disk
			task sh -c 'mkdir $0/by-tar; tar --acls -cf - scene | tar --acls -C $0/by-tar -xpf -' $to
			task sh -c 'cat scene >$0/by-two; getfacl scene | setfacl --set-file - $0/by-two' $to
			task sed -i s/secret/edited/ $to/scene
			task cp -a heir $to/heir2; alike heir $to/heir2
			alike ../assets/rig $to/{by-cp,by-python,rig,from-disk,by-tar/scene,by-two,scene}
			for file in $to/{by-cp,by-python,rig,from-disk,by-tar/scene,by-two,scene}; do as 1003 test -s $file -a ! -r $file; done
		done
		copy scene lax/scene; copy scene heir/scene; task sed -i s/secret/edited/ theirs
		task $realmfs pin --live . -- cp -p scene nested
		python 'open("mode-first", "w").write("secret"); os.chmod("mode-first", 0o664); os.setxattr("mode-first", access, os.getxattr("scene", access))'
		python 'ctypes.CDLL(None).prctl(4, 0); os.setxattr(os.open("no-core", os.O_CREAT), access, os.getxattr("scene", access))'
		python 'value, libc = ctypes.create_string_buffer(99), ctypes.CDLL(None); args = (ctypes.c_uint64 * 2)(ctypes.addressof(value), 99); open("by-at", "w")
at = lambda number, name: libc.syscall(number, os.open(".", 0), name, 0, access.encode(), args, ctypes.c_size_t(16))
args[1] = at(464, b"scene"); assert at(463, b"by-at") == 0'
		alike ../assets/rig by-at lax/scene heir/scene theirs nested mode-first no-core
		copy open shared; alike open shared
		task sh -c 'getfacl scene; cat scene ../assets/rig >frame && chmod 664 frame'; as 1003 cat frame`)
}

func TestAUsersTaskReachesNoMoreByAnACLThanByAnyOtherCall(t *testing.T) {
	t.Parallel()
	playUsersTasks(t, `mkdir ../unnamed; echo | tee ../unnamed/file plain ../assets/hers roots; chown 1001 ../unnamed/file plain ../assets/hers
		ln -s $PWD/../assets/hers pinned; ln -s $PWD/../unnamed/file unnamed; ln -s loop loop; ln -s ../shot/./plain near
		sets() { [[ $(python 'value = os.getxattr("scene", access)
try: os.setxattr(sys.argv[1], access, value, follow_symlinks=len(sys.argv) == 2); print("OK")
except OSError as e: print(errno.errorcode[e.errno])' "${@:2}") == "$1" ]]; }
		for path in pinned ../assets/hers /../$PWD/pinned /proc/self/root$PWD/pinned /proc/thread-self/cwd/pinned; do sets EROFS $path; done
		sets EACCES unnamed; sets EPERM roots; sets ELOOP loop; sets ENOENT absent; sets ENOENT ''; sets ENOTDIR plain/; sets ENOTSUP near itself
		[[ -z $(getfacl -sp ../unnamed/file ../assets/hers plain roots) ]]
		sets OK near; alike scene plain
		python 'os.setxattr("plain", "user.note", b"x" * 44); assert os.getxattr("plain", "user.note") == b"x" * 44'
		[[ $(task unshare --map-root-user getfacl -n scene) != *1003* ]]
		# The kernel lets nobody look into a program that its user cannot read.
		install -m 711 "$(command -v sed)" $disk/sed
		said=$(task sh -c '$0 -i s/secret/edited/ scene; true' $disk/sed 2>&1) && exit 1
		[[ $said == *"an ACL could not be passed"* ]]; alike ../assets/rig scene
		for file in sed??????; do as 1003 test -e $file -a ! -r $file; done
		task unshare --map-root-user /usr/bin/python3 -c 'import os; open("hidden", "wb").write(os.getxattr("scene", "system.posix_acl_access"))'
		said=$(python 'os.setxattr("plain", access, open("hidden", "rb").read())' 2>&1) && exit 1
		[[ $said == *"an ACL could not be passed"* ]]`)
}

func TestAUsersProcessThatOutlivesItsTaskStillCopiesACLsAndLocksFiles(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "flock")
	playUsersTasks(t, `mkfifo -m 666 $disk/{up,go,done}
		worker='echo >$0/up; read -r _ <$0/go; flock $0/scene cp -p $0/scene $0/$1; echo $? >$0/done'
		task sh -c 'setsid sh -c "$0" $1 killed & read -r _ <$1/up; kill -9 $PPID' "$worker" $disk && exit 1
		echo >$disk/go; [[ $(<$disk/done) == 0 ]]
		as 1001 $realmfs pin --live . --leave-after 1ms -- sh -c 'setsid sh -c "$0" $1 left & read -r _ <$1/up' "$worker" $disk
		echo >$disk/go; [[ $(<$disk/done) == 0 ]]
		alike scene $disk/{killed,left}`)
}

func TestAUsersTaskKeepsAFilesGroupOrFails(t *testing.T) {
	t.Parallel()
	playUsersTasks(t, `member() { setpriv --reuid 1001 --regid 100 --groups $1 $realmfs pin ../assets --live . -- "${@:2}"; }
		stranger() { setpriv --reuid 1003 --regid 100 --clear-groups "$@"; }
		echo secret | tee crew $disk/crew foreign; chown 1001:2000 crew $disk/crew; chmod 660 crew $disk/crew; chown 1002:3000 foreign
		mkdir other; chown 1001:2001 other; chmod 2775 other
		[[ $(member 100,2000,2001 cat /proc/self/{uid_map,gid_map,setgroups} | xargs) == '1001 1001 1 100 100 1 2000 2000 1 2001 2001 1 deny' ]]
		member 100,2000,2001 sh -ec 'sed -i s/secret/edited/ crew $0/crew; cp -p crew copy; cp -p crew other; cp -p crew $0/copy; cp -p foreign mine; cp -p scene acl' $disk
		for file in {.,$disk}/{crew,copy} other/crew; do [[ $(stat -c '%g %a' $file) == '2000 660' ]]; done
		alike scene acl
		task cp -p foreign alone; member 100 cp -p foreign primary
		# No mount maps the groups of one who could then shed her primary one, nor those of a task inside another.
		fails() { said=$("$@" 2>&1) && return 1; [[ $said == *"cannot keep a file's group"* ]]; }
		[[ $(member 2000 cat /proc/self/gid_map | xargs) == '100 100 1' ]]
		fails member 2000 sh -c 'cp -p crew failed; true'
		fails member 2000 sed -i s/edited/lost/ crew
		fails member 100,2000 $realmfs pin --live . -- cp -p crew nested
		fails member 2000,2001 cp -p crew other/unseen
		fails member 2000,2001 sh -c 'umask 077; : >other/by-path; chmod 660 other/by-path'
		[[ $(stat -c %a other/{unseen,by-path} | xargs) == '600 600' ]]
		member 2000,2001 sh -ec ': >own; chmod 660 own; : >other/open; chmod 644 other/open'
		for file in crew failed nested sed??????; do stranger test -e $file -a ! -r $file; done`)
}

// rsync asks for no group that it takes its user not to be in.
func TestAUsersTaskPassesOverNoGroupThatSheHolds(t *testing.T) {
	t.Parallel()
	labtest.NeedTool(t, "rsync")
	playUsersTasks(t, `member() { setpriv --reuid 1001 --regid 100 --groups 100,2000 $realmfs pin --live . -- "$@"; }
		nested() { member $realmfs pin --live . -- "$@"; }
		echo secret | tee own crew; chown 1001:100 own; chown 1001:2000 crew; chmod 660 own crew
		member rsync -a --chown=:2000 own mapped; [[ $(stat -c '%g %a' mapped) == '2000 660' ]]
		nested rsync -a --chown=:2000 own named && exit 1
		nested rsync -a crew hidden && exit 1
		[[ -e named && -z $(find . -type f -gid 100 -perm /070 ! -name own) ]]
		[[ $(member id -G) == '100 2000' && $(nested id -G) == '100 2000 65534' ]]`)
}

// bash looks at $OLDPWD as it starts.
func TestAStrictTaskIsNotFailedByItsShellsFormerDirectory(t *testing.T) {
	t.Parallel()
	playUsersTasks(t, `OLDPWD=${PWD%/*}/assets $realmfs pin --strict --live . -- bash -c true`)
}
