// Package hostile has only tests. In them a client with a valid credential speaks the
// raw protocol to a simulated cluster, and tries what docs/security.md says it cannot.
package hostile

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/realmfs/realmfs/client"
	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/lab/sim"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// Both are on one shard, and far is on another.
	shot, hidden = "show/shot", "show/hidden"
	far          = "far"

	secret, frame = hidden + "/secret", shot + "/frame"
)

// studio is a cluster with some files, each of which holds its own path, and with a
// snapshot "all" of the root. Its methods fail the test on an error.
type studio struct {
	*sim.Cluster
	t     *testing.T
	ctx   context.Context
	owner *client.Client // Trusted.
	fs    *client.FS
	all   client.Snapshot
	home  realm.Shard // The shot's.
}

func inStudio(t *testing.T, test func(*studio)) {
	t.Parallel()
	aloneInStudio(t, test)
}

// aloneInStudio is for a test that measures the whole process.
func aloneInStudio(t *testing.T, test func(*studio)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		s := &studio{Cluster: sim.Start(t, sim.Options{Stores: 3}), t: t, ctx: ctx}
		s.owner = s.Connect("owner")
		s.fs = s.owner.FS()
		for _, dir := range []string{"show", shot, far, "spare", hidden} {
			s.ok(s.fs.Mkdir(ctx, dir, 0o777))
		}
		if s.home = s.shardOf(shot); s.shardOf(hidden) != s.home || s.shardOf(far) == s.home {
			t.Fatal("directories are no longer dealt out as these tests need")
		}
		for _, file := range []string{secret, frame, far + "/secret", "show/notes"} {
			s.ok(s.fs.WriteFile(ctx, file, []byte(file)))
		}
		s.all = s.snapshot("", "all")
		test(s)
	})
}

func (s *studio) ok(errs ...error) {
	s.t.Helper()
	if err := errors.Join(errs...); err != nil {
		s.t.Fatal(err)
	}
}

// second returns a call's error.
func second[T any](_ T, err error) error { return err }

func (s *studio) refused(what string, err error, want syscall.Errno) {
	s.t.Helper()
	if !errors.Is(err, want) {
		s.t.Errorf("%s: got %v, not %v", what, err, want)
	}
}

func (s *studio) ref(path string) client.Node {
	s.t.Helper()
	ref, err := s.fs.Resolve(s.ctx, path)
	s.ok(err)
	return ref
}

func (s *studio) ino(path string) uint64 { return s.ref(path).Ino }

func (s *studio) shardOf(path string) realm.Shard { return realm.Ino(s.ino(path)).Shard() }

func (s *studio) place(dir, name string) *pb.Place {
	return &pb.Place{Dir: s.ino(dir), Name: []byte(name)}
}

func (s *studio) snapshot(dir, name string) client.Snapshot {
	s.t.Helper()
	snapshot, err := s.owner.CreateSnapshot(s.ctx, s.ref(dir), name, client.SnapshotOptions{})
	s.ok(err)
	return snapshot
}

// holds reads with a new client, which has nothing cached.
func (s *studio) holds(path, want string) {
	s.t.Helper()
	if got, err := s.Connect("reader").FS().ReadFile(s.ctx, path); string(got) != want || err != nil {
		s.t.Errorf("%s holds %q, not %q (%v)", path, got, want, err)
	}
}

// versionOf tells an attacker what it could otherwise guess.
func (s *studio) versionOf(path string) *pb.Version {
	s.t.Helper()
	node, shard := s.ref(path), s.shardOf(path)
	reply, err := wire.Stat.Ask(s.ctx, s.Router, shard,
		&pb.StatRequest{Header: &pb.Header{Shard: uint32(shard)}, Snapshot: node.Snapshot, Ino: node.Ino, Objects: 1})
	s.ok(err)
	return reply.Objects[0].Version
}

// holder returns a new credential, limited to the given directories if there are any.
func (s *studio) holder(role credential.Role, dirs ...string) credential.Holder {
	holder := credential.Holder{Name: role.String(), Serial: rand.Uint64() | 1, Role: role}
	for _, dir := range dirs {
		holder.Subtrees = append(holder.Subtrees, realm.Ino(s.ino(dir)))
	}
	return holder
}

// honest connects the real client.
func (s *studio) honest(node string, holder credential.Holder) *client.Client {
	s.Net.SetHolder(node, holder)
	return s.Connect(node)
}

// attacker has a session, which lasts 30 seconds unless it calls wait.
type attacker struct {
	*studio
	router  *wire.Router
	cluster *placement.Map
	session uint64
	pass    []byte
	count   uint64 // Of commits, tickets and versions.
}

func (s *studio) attacker(node string, holder credential.Holder) *attacker {
	s.t.Helper()
	s.Net.SetHolder(node, holder)
	router, err := wire.Discover(s.ctx, wire.NewNode(s.Net.Node(node)), sim.Names(s.Metas))
	s.ok(err)
	a := &attacker{studio: s, router: router}
	a.open()
	beat, err := askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{})
	s.ok(err)
	a.cluster = new(placement.Map).With(beat.Map)
	return a
}

func (a *attacker) open() {
	opened, err := askTimeline(a, wire.OpenSession, &pb.OpenSessionRequest{Nonce: rand.Uint64() | 1, Program: wire.ThisProgram()})
	a.ok(err)
	a.session, a.pass = opened.Session, opened.Pass
}

func (a *attacker) leave() {
	a.ok(second(askTimeline(a, wire.EndSession, &pb.EndSessionRequest{Session: a.session, Pass: a.pass})))
}

// render returns an attacker that is limited to the shot.
func (s *studio) render() *attacker { return s.attacker("mallory", s.holder(credential.Render, shot)) }

func askTimeline[Q, R any](a *attacker, method wire.Method[Q, R], request *Q) (*R, error) {
	return method.Ask(a.ctx, a.router, realm.Timeline, request)
}

func askShard[Q, R any](a *attacker, method wire.Method[Q, R], request *Q) (*R, error) {
	header := any(request).(interface{ GetHeader() *pb.Header }).GetHeader()
	return method.Ask(a.ctx, a.router, realm.Shard(header.Shard), request)
}

func (a *attacker) wait(seconds int) {
	for range seconds {
		time.Sleep(time.Second)
		a.ok(second(askTimeline(a, wire.Heartbeat, &pb.HeartbeatRequest{Session: a.session, Pass: a.pass})))
	}
}

func (a *attacker) next() uint64 {
	a.count++
	return a.count
}

// header is for the shard of an inode, which first catches up with the timeline.
func (a *attacker) header(ino uint64) *pb.Header {
	status, err := askTimeline(a, wire.TimelineStatus, &pb.Empty{})
	a.ok(err)
	return &pb.Header{Shard: uint32(realm.Ino(ino).Shard()), Position: status.Position, Session: a.session, Pass: a.pass}
}

func (a *attacker) ticket() *pb.Ticket {
	return &pb.Ticket{Session: a.session, Pass: a.pass, Number: a.next()}
}

func (a *attacker) stat(snapshot, ino uint64) (*pb.StatReply, error) {
	return askShard(a, wire.Stat, &pb.StatRequest{Header: a.header(ino), Snapshot: snapshot, Ino: ino, Objects: 1})
}

// commit turns an outcome's errno into an error.
func (a *attacker) commit(step *pb.Step) (*pb.Outcome, error) {
	reply, err := askShard(a, wire.Commit, &pb.CommitRequest{Header: a.header(uint64(wire.Home(step))), Number: a.next(), Steps: []*pb.Step{step}})
	if err != nil {
		return nil, err
	} else if errno := reply.Outcomes[0].Errno; errno != 0 {
		return nil, syscall.Errno(errno)
	}
	return reply.Outcomes[0], nil
}

func makeStep(place *pb.Place, kind uint32) *pb.Step {
	return &pb.Step{Op: &pb.Step_Make{Make: &pb.Make{Place: place, Mode: kind | 0o666, Lease: true}}}
}

// create makes a file in the shot, and keeps its lease.
func (a *attacker) create(name string) *pb.Inode {
	a.t.Helper()
	outcome, err := a.commit(makeStep(a.place(shot, name), syscall.S_IFREG))
	a.ok(err)
	return outcome.Inodes[0]
}

// newVersion is in the first group, for a file in the shot.
func (a *attacker) newVersion() *pb.Version {
	return &pb.Version{Group: 1, Shard: uint32(a.home), Session: a.session, Number: a.next(), Permit: a.pass}
}

func whole(version *pb.Version, data string) *pb.WriteRequest {
	size := uint32(len(data))
	return &pb.WriteRequest{Version: version, Length: size, Extents: []*pb.WriteRequest_Extent{{Length: size}}, Checksums: wire.Checksums([]byte(data))}
}

// send writes to some of the three stores, and returns what a commit would say.
func (a *attacker) send(request *pb.WriteRequest, data string, stores ...uint32) (*pb.Staged, error) {
	staged, v := &pb.Staged{}, request.Version
	for _, store := range stores {
		reply, _, err := wire.Write.CallBulk(a.ctx, a.router.Node, a.cluster.Store(store).Address, request, [][]byte{[]byte(data)})
		if err != nil {
			return nil, err
		}
		staged.Object = &pb.Object{Length: request.Length, Sequence: request.Context.GetSequence(), Version: &pb.Version{
			Group: v.Group, Shard: v.Shard, Session: v.Session, Number: v.Number, Permit: v.Permit, DigestHigh: reply.DigestHigh, DigestLow: reply.DigestLow,
		}}
		staged.Holders = append(staged.Holders, &pb.Staged_Holder{Store: store, Incarnation: reply.Incarnation, Receipt: reply.Receipt})
	}
	return staged, nil
}

func (a *attacker) stage(version *pb.Version, data string, stores ...uint32) *pb.Staged {
	a.t.Helper()
	staged, err := a.send(whole(version, data), data, stores...)
	a.ok(err)
	return staged
}

// put makes an object a file's only one. It never says that a version is settled.
func (a *attacker) put(file *pb.Inode, staged *pb.Staged) error {
	change := &pb.FileChange{Ino: file.Ino, Base: file.Generation, Size: uint64(staged.Object.Length), Objects: []*pb.Staged{staged}}
	_, err := a.commit(&pb.Step{Op: &pb.Step_Changes{Changes: &pb.Changes{Files: []*pb.FileChange{change}}}})
	if err == nil {
		file.Generation++
	}
	return err
}

func (a *attacker) read(store uint32, version *pb.Version) (string, error) {
	_, data, err := wire.Read.CallBulk(a.ctx, a.router.Node, a.cluster.Store(store).Address, &pb.ReadRequest{Version: version, Length: realm.ObjectSize}, nil)
	return string(data), err
}

// allStoresHold reads a file's version from each replica.
func (s *studio) allStoresHold(path, want string) {
	s.t.Helper()
	operator, version := s.attacker("inspector", credential.Anyone()), s.versionOf(path)
	for _, store := range operator.cluster.Stores {
		if got, err := operator.read(store.Id, version); got != want {
			s.t.Errorf("at store %d, %s holds %q, not %q (%v)", store.Id, path, got, want, err)
		}
	}
}
