package mounts

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/acl"
	"github.com/realmfs/realmfs/internal/lab/labtest"
	"github.com/realmfs/realmfs/internal/local"
)

var aclSeeds = flag.Uint64("acl-seeds", 4, "how many sequences of random calls by several users to compare with a local disk")
var aclRace = flag.Duration("acl-race", time.Second, "how long callers race with changes of an ACL")

type user struct {
	id     int // Also of the user's first group.
	groups []int
}

var users = []user{{0, nil}, {1001, nil}, {1002, []int{500}}, {1003, []int{500, 501}}, {1004, []int{501, 1001}}}

// become gives the calling thread, and no other, a user's rights and a umask. The
// goroutine must stay locked to that thread until both end.
func (u user) become(umask int) error {
	err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Setfsuid(0), unix.Setgroups(u.groups), unix.Setfsgid(u.id), unix.Setfsuid(u.id))
	unix.Umask(umask)
	return err
}

func randomACL(random *rand.Rand) acl.List {
	var entries []acl.Entry
	add := func(tag acl.Tag, ids ...uint32) {
		for _, id := range ids {
			if id == 0 || random.IntN(3) == 0 {
				entries = append(entries, acl.Entry{Tag: tag, ID: id, Perm: pick(random, 7, 7, 5, random.Uint32N(8))})
			}
		}
	}
	add(acl.Owner, 0)
	add(acl.User, 1001, 1002, 1003)
	add(acl.OwningGroup, 0)
	add(acl.Group, 500, 501)
	if len(entries) > 2 || random.IntN(2) == 0 {
		add(acl.Mask, 0)
	}
	add(acl.Others, 0)
	return acl.Of(entries...)
}

// describeAccess returns all that decides who may use a path.
func describeAccess(path string) (any, error) {
	var stat unix.Stat_t
	if err := unix.Lstat(path, &stat); err != nil {
		return nil, err
	}
	text := fmt.Sprintf("%o %d:%d", stat.Mode, stat.Uid, stat.Gid)
	for _, name := range []string{acl.AccessName, acl.DefaultName} {
		value := make([]byte, 256)
		size, err := unix.Lgetxattr(path, name, value)
		text += " " + outcome(fmt.Sprintf("%x", value[:max(size, 0)]), err)
	}
	return text, nil
}

// randomAccess returns a call that changes or depends on permissions.
func randomAccess(random *rand.Rand) (text string, run func(path string) error) {
	mode := pick(random, 0o777, 0o666, 0o2775, random.Uint32N(0o1000), random.Uint32N(0o4000))
	list, name := randomACL(random), pick(random, acl.AccessName, acl.DefaultName)
	owner, group := pick(random, -1, pick(random, users...).id), pick(random, 500, 501)
	flags := pick(random, unix.O_RDONLY, unix.O_RDWR, unix.O_WRONLY|unix.O_CREAT, unix.O_RDONLY|unix.O_CREAT)
	switch random.IntN(14) {
	case 0, 1, 2, 3:
		return fmt.Sprintf("set %s to %x", name, list), func(path string) error { return unix.Setxattr(path, name, []byte(list), 0) }
	case 4:
		return "remove " + name, func(path string) error { return unix.Removexattr(path, name) }
	case 5:
		return fmt.Sprintf("chmod %o", mode), func(path string) error { return unix.Chmod(path, mode) }
	case 6:
		return fmt.Sprintf("chown %d:%d", owner, group), func(path string) error { return unix.Chown(path, owner, group) }
	case 7, 8:
		return fmt.Sprintf("mkdir %o", mode), func(path string) error { return unix.Mkdir(path, mode) }
	case 9:
		return fmt.Sprintf("mknod %o", mode), func(path string) error { return unix.Mknod(path, unix.S_IFREG|mode, 0) }
	case 10:
		return "remove", os.Remove
	}
	return fmt.Sprintf("open %x %o", flags, mode), func(path string) error {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, mode)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	}
}

// compareAccess makes one call at a time, as any user and through either mount, and wants
// the answers and the permissions that a local disk has. It needs a thread of its own.
func compareAccess(seed uint64, d dirs, local string) error {
	err := errors.Join(os.Mkdir(d.a, 0o777), os.Mkdir(local, 0o777))
	random, story := rand.New(rand.NewPCG(seed, 0)), ""
	for step := 0; step < 150 && err == nil; step++ {
		who, umask := users[max(0, random.IntN(len(users)+2)-2)], pick(random, 0, 0o022, 0o077)
		path := pick(random, "/.", "/a", "/a", "/b", "/a/a", "/a/b", "/b/a", "/a/a/a")
		text, run := randomAccess(random)
		caller, witness := pick(random, d.a, d.b), pick(random, d.a, d.b)
		try := func(caller, witness string) string {
			err = errors.Join(err, who.become(umask))
			answer := outcome(nil, run(caller+path))
			err = errors.Join(err, users[0].become(0))
			return answer + ", " + outcome(describeAccess(witness+path))
		}
		got, want := try(caller, witness), try(local, local)
		story += fmt.Sprintf("\n%v, umask %o, %s %s: %s", who, umask, text, path, got)
		if got != want {
			return fmt.Errorf("seed %d wanted %s at the end of:%s", seed, want, story)
		}
	}
	return err
}

func testRandomAccess(t *testing.T, d dirs) {
	var seeds errgroup.Group
	seeds.SetLimit(16)
	local := labtest.Dir(t)
	for seed := range *aclSeeds {
		sub := fmt.Sprint("/", seed)
		seeds.Go(func() error {
			return users[0].as(func() error { return compareAccess(seed, dirs{d.a + sub, d.b + sub}, local+sub) })
		})
	}
	check(t, seeds.Wait())
}

// mountModes has the flag for each way in which a mount may trust its clocks.
var mountModes = []string{"--no-read-leases", "--read-leases"}

func TestACLs(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		labtest.Skip(t, "only root can act as several users")
	}
	for _, mode := range mountModes {
		t.Run(mode[2:], func(t *testing.T) {
			cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2, Prepare: func(node local.Node, cmd *exec.Cmd) {
				if node.Kind == local.Mount {
					cmd.Env, cmd.Args = append(cmd.Environ(), client.ReadLeasesVariable+"="), append(cmd.Args, mode)
				}
			}})
			playOn(t, cluster,
				scenario{"random callers get what a local disk gives", testRandomAccess},
				scenario{"the mask is never taken for the group's rights", testChangingACL},
				scenario{"a working directory follows its ACL", testACLOfOpenDirectory},
				scenario{"asking for them costs no call to a server", testCallsOfAStranger},
				scenario{"an ordinary attribute is no ACL", func(t *testing.T, d dirs) { testAttributeNamedLikeACL(t, cluster, d) }},
			)
		})
	}
}

// sharedWith returns an ACL that gives the owner and one other user all rights.
func sharedWith(uid uint32) []byte {
	return []byte(acl.Of(acl.Entry{Tag: acl.Owner, Perm: 7}, acl.Entry{Tag: acl.User, ID: uid, Perm: 7},
		acl.Entry{Tag: acl.OwningGroup}, acl.Entry{Tag: acl.Mask, Perm: 7}, acl.Entry{Tag: acl.Others}))
}

// as makes a call as the user, in a thread of its own.
func (u user) as(call func() error) (err error) {
	inBriefThread(func() {
		if err = u.become(0); err == nil {
			err = call()
		}
	})
	return err
}

// The file's group may read it in neither state, but could by the mode of one without the ACL that goes with it.
func testChangingACL(t *testing.T, d dirs) {
	write(t, d.a+"/plate", "")
	check(t, errors.Join(os.Chown(d.a+"/plate", 0, 500), unix.Setxattr(d.a+"/plate", acl.AccessName, sharedWith(1001), 0)))
	held := fmt.Sprint("/proc/self/fd/", open(t, d.b+"/plate", unix.O_PATH).Fd())
	try := func(path string) func() error {
		return func() error {
			return users[2].as(func() error {
				for range 50 {
					if err := unix.Faccessat2(unix.AT_FDCWD, path, unix.R_OK, unix.AT_EACCESS); !errors.Is(err, unix.EACCES) {
						return fmt.Errorf("a member of the group is not refused %s: %w", path, cmp.Or(err, errors.New("success")))
					}
				}
				return nil
			})
		}
	}
	beside(t, repeat(*aclRace, func(step int) error {
		return unix.Setxattr(d.a+"/plate", acl.AccessName, [][]byte{sharedWith(1001), []byte(acl.OfMode(0o610))}[step%2], 0)
	}), try(d.b+"/plate"), try(d.b+"/plate"), try(held), try(held))
}

func testACLOfOpenDirectory(t *testing.T, d dirs) {
	write(t, d.a+"/plate", "")
	dir := int(open(t, d.b, unix.O_PATH).Fd())
	for i, step := range []struct {
		list []byte
		want error
	}{
		{[]byte(acl.OfMode(0o700)), unix.EACCES}, {sharedWith(1001), nil}, {sharedWith(1002), unix.EACCES},
		{sharedWith(1001), nil}, {[]byte(acl.OfMode(0o770)), unix.EACCES}, {sharedWith(1001), nil},
	} {
		check(t, unix.Setxattr(d.a, acl.AccessName, step.list, 0))
		for range 10 { // So that the kernel and the mount keep what they may.
			if err := users[1].as(func() error { return unix.Fstatat(dir, "plate", new(unix.Stat_t), 0) }); !errors.Is(err, step.want) {
				t.Fatalf("step %d gave %v, want %v", i, err, step.want)
			}
		}
	}
}

// Mounts have always refused such attributes, but the library stores any, and did so before there were ACLs.
func testAttributeNamedLikeACL(t *testing.T, cluster *local.Cluster, d dirs) {
	c, err := client.Connect(t.Context(), client.Config{Metas: cluster.MetaAddresses()})
	check(t, err)
	defer c.Close(t.Context())
	dir, err := c.FS().Resolve(t.Context(), filepath.Base(d.a))
	check(t, err)
	check(t, errors.Join(c.SetXattr(t.Context(), dir, acl.AccessName, []byte("junk"), 0), c.SetXattr(t.Context(), dir, acl.DefaultName, sharedWith(1001), 0)))
	write(t, d.a+"/plate", "")
	check(t, users[2].as(func() error { _, err := os.ReadFile(d.b + "/plate"); return err }))
	for _, path := range []string{d.b, d.b + "/plate"} {
		if size, err := unix.Listxattr(path, nil); size != 0 || err != nil {
			t.Errorf("%s lists %d bytes of attributes, %v", path, size, err)
		}
	}
	check(t, unix.Setxattr(d.a, acl.AccessName, sharedWith(1001), 0))
	if value, err := c.GetXattr(t.Context(), dir, acl.AccessName, client.Latest); string(value) != "junk" {
		t.Errorf("the attribute has become %q, %v", value, err)
	}
}

// The kernel asks for each directory's ACL, and one stat still asks each of the four shards once at most.
func testCallsOfAStranger(t *testing.T, d dirs) {
	path := strings.Repeat("/d", 20)
	check(t, os.MkdirAll(d.a+path, 0o755))
	awaitLeases(t, d.b, 2*4-1, func() {
		check(t, users[1].as(func() error { return unix.Fstatat(unix.AT_FDCWD, d.b+path, new(unix.Stat_t), 0) }))
	})
}

// None of these calls looks a name up, or asks for attributes.
func TestAnACLIsReadAnewAtAMountPointAndByADescriptor(t *testing.T) {
	t.Parallel()
	needRoot(t)
	cluster := labtest.Start(t, local.Options{Metas: 1, Stores: 3, Mounts: 2})
	a, b := cluster.MountPath(0), cluster.MountPath(1)
	write(t, a+"/frame", "")
	frame := reopen(open(t, b+"/frame", os.O_RDONLY))
	for _, c := range []struct{ changed, read, name string }{{a, b, acl.AccessName}, {a, b, acl.DefaultName}, {a + "/frame", frame, acl.AccessName}} {
		value := make([]byte, page)
		_, err := unix.Getxattr(c.read, c.name, value)
		wantErrno(t, err, syscall.ENODATA)
		for user := range uint32(3) {
			want := sharedWith(newOwner + user)
			check(t, unix.Setxattr(c.changed, c.name, want, 0))
			if size, err := unix.Getxattr(c.read, c.name, value); err != nil || !bytes.Equal(value[:size], want) {
				t.Errorf("change %d of %s in %s is not seen: %v", user, c.name, c.read, err)
			}
		}
	}
}
