// Package shard owns a part of the file system: some directories with their
// entries, and some inodes with their object maps, leases and locks. It has the
// last word on what is committed, on which side of a snapshot that falls, and on
// when a store may let go of a version.
//
// The Machine applies the timeline's events in order, through its own Raft log,
// and never waits to do so (R1). Its state survives a crash. What only the leader
// knows (pins, recalls, read leases, who waits for a lease) does not; clients tell the next
// leader again.
//
// Keys, after the group's prefix:
//
//	r ...                      the records (see package records)
//	c                          pb.ShardTotals
//	s session                  pb.ShardSession, while the session lives
//	y session lane             pb.ShardAnswer: to the last commit in that lane
//	Y session                  pb.Claims: the requests for leases that it stands by
//	p session lane             pb.Prepared: an undecided part, and its locks
//	l ino                      empty: the file is leased
//	w session ino              the number of the mark: the file is open for writing there
//	k ino                      pb.Locks
//	K session ino              empty: the session has locks on the file
//	x index ino                pb.Remains: an orphan since that Raft index
//	u ino                      empty: the file has cuts to sweep
//	e session                  its credential: the session has ended, and has files to sweep
//	q store releases index     pb.Notices that the store has not yet confirmed
//	j number                   pb.Restore: a rollback or a clone that is under way
//	J number                   pb.RestoreTrace: one that has begun, or a directory that has left one
//	d dir number               empty: that trace is of the directory's departure
//	D sequence                 empty: a snapshot that no recovery may bring back (see pb.ShardStanding)
//	N ino dir name             what an unaccepted recovery has taken away (see taken_names.go)
//	R reign                    the Raft index at which it ended (see wire.Includes)
//	T session                  empty: its term may be running (see term_list.go)
//	v dir name                 pb.Vacancy: a file has lost that name lately
//	V slot                     the dir and name of a vacancy, by its number modulo maxVacancies
//	H slot                     see replica.Digests
//	W                          the cluster's secret (see package warrant)
//	Q dir                      pb.Quota: its limits
//	U dir shard                pb.Quota: what another shard has last reported of it
//	z ...                      the sizes of directories (see package sums)
//	m ...                      the cluster map (see package saved)
package shard

import (
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/meta/replica"
	"github.com/realmfs/realmfs/internal/meta/saved"
	"github.com/realmfs/realmfs/internal/meta/shard/quota"
	"github.com/realmfs/realmfs/internal/meta/shard/records"
	"github.com/realmfs/realmfs/internal/meta/shard/sums"
	"github.com/realmfs/realmfs/internal/meta/share"
	"github.com/realmfs/realmfs/internal/placement"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// trimBudget is how many records one command of background work deals with: few
// enough that a commit behind it does not notice.
const trimBudget = 32

// keys holds the prefixes that the package comment lists.
type keys struct {
	records, totals, sessions, prepared, leases, marks, locks, lockers, orphans, queues, cluster, restores kv.Key

	secret, quotas, reported, traces, cut, ended, answers, claims kv.Key

	reigns, dismissed, departed, taken, terms, sums kv.Key

	vacancies, vacancySlots kv.Key

	digests replica.Digests
}

// Machine is a shard's replicated state.
type Machine struct {
	Origin level.Origin

	id   realm.Shard
	keys keys

	maxHeld, dropsPerCommand, maxStepWeight int // Only tests change them from the constants,
	ownFiles, commonFiles                   int // and these, before Load.

	// The node's other shards read these two, to pace their trimming.
	commits  atomic.Uint64 // Applied since the process started.
	trimming atomic.Bool

	// Copies of what the totals say, for callers outside a View.
	era           atomic.Uint64
	lost, mending atomic.Bool
	outdated      atomic.Bool                 // Its level is too low to serve at.
	point         atomic.Pointer[pb.LogPoint] // Of the last command that has been applied in full.

	records  *records.Records
	totals   *pb.ShardTotals
	sessions map[realm.Session]*pb.ShardSession
	prepared map[laneID]*pb.Prepared
	leases   map[realm.Ino]lease
	leased   map[realm.Session]map[realm.Ino]bool // The same leases, by their holders.
	marks    map[realm.Session]map[realm.Ino]uint64
	cut      map[realm.Ino]bool       // These two wait for the sweep.
	ended    map[realm.Session]uint64 // With the credential.
	writers  share.Ledger             // Counts the leases and the marks.
	lockers  share.Ledger             // Counts the files that have locks.
	queues   map[queueID]queue
	cluster  *placement.Map
	restores map[uint64]*pb.Restore
	secret   []byte
	sums     *sums.Table
	meter    quota.Meter

	lastParents lastParents
}

// lease is a copy of what a leased inode says, so that a snapshot can find its
// writers without reading the disk.
type lease struct {
	session realm.Session
	parents []uint64 // Its directories, or only the first maxCopiedParents of them,
	partial bool     // if this is set.
	void    bool
}

// maxCopiedParents keeps every lease small, since they are counted and not weighed.
const maxCopiedParents = 4

func leaseOf(inode *pb.Inode) lease {
	copied := lease{session: realm.Session(inode.Writer), void: inode.LeaseVoid}
	for _, parent := range inode.Parents {
		if slices.Contains(copied.parents, parent) {
			continue
		}
		if copied.partial = len(copied.parents) == maxCopiedParents; copied.partial {
			break
		}
		copied.parents = append(copied.parents, parent)
	}
	return copied
}

// NewMachine returns the state machine of a shard.
func NewMachine(id realm.Shard) *Machine {
	p := kv.Key(replica.Prefix(id))
	return &Machine{id: id, maxHeld: maxHeld, dropsPerCommand: dropsPerCommand, maxStepWeight: wire.MaxStepWeight, keys: keys{
		records: p.Byte('r'), totals: p.Byte('c'), sessions: p.Byte('s'), prepared: p.Byte('p'), leases: p.Byte('l'),
		locks: p.Byte('k'), lockers: p.Byte('K'), orphans: p.Byte('x'), queues: p.Byte('q'), cluster: p.Byte('m'),
		restores: p.Byte('j'), marks: p.Byte('w'), secret: p.Byte('W'), quotas: p.Byte('Q'), traces: p.Byte('J'),
		reigns: p.Byte('R'), dismissed: p.Byte('D'), departed: p.Byte('d'), digests: replica.Digests(p.Byte('H')),
		cut: p.Byte('u'), ended: p.Byte('e'), answers: p.Byte('y'), claims: p.Byte('Y'), terms: p.Byte('T'), sums: p.Byte('z'),
		vacancies: p.Byte('v'), vacancySlots: p.Byte('V'), reported: p.Byte('U'), taken: p.Byte('N'),
	}, ownFiles: ownFiles, commonFiles: commonFiles}
}

// Load implements replica.Machine.
func (m *Machine) Load(state pebble.Reader) error {
	if err := level.Level(kv.Get[pb.ShardTotals](state, m.keys.totals).GetLevel()).Check(); err != nil {
		return err
	}
	m.load(state)
	return nil
}

func (m *Machine) load(state pebble.Reader) {
	m.records, m.lastParents = records.Load(state, m.keys.records, m.id), lastParents{}
	if m.totals = kv.Get[pb.ShardTotals](state, m.keys.totals); m.totals == nil {
		m.totals = &pb.ShardTotals{}
	}
	m.publishEra()
	m.publishLevel()
	m.publishPoint()
	m.loadSessions(state)
	m.leases, m.leased = map[realm.Ino]lease{}, map[realm.Session]map[realm.Ino]bool{}
	m.loadMarks(state)
	m.loadPrepared(state)
	m.sums = sums.Load(state, m.keys.sums)
	m.loadQuotas(state)
	for key := range kv.Under(state, m.keys.leases) {
		inode := m.records.Read(state).Inode(realm.Ino(key.LastUint()), realm.Live)
		m.noteLease(inode)
		m.meter.NoteAnnouncement(m.records.Read(state), inode)
	}
	kv.Read(state, m.keys.secret, func(secret []byte) { m.secret = slices.Clone(secret) })
	m.cut = loadSet[realm.Ino](state, m.keys.cut)
	m.loadQueues(state)
	m.loadRestores(state)
	m.cluster = saved.Map(state, m.keys.cluster)
}

// update is one command being applied.
type update struct {
	*Machine
	*records.Writer
	summer   *sums.Writer
	state    *kv.State
	limits   *pb.Holder // Of a commit's caller, or nil.
	recalled []uint64   // The read leases that the command may break.
	notices  map[queueID]*pb.Notices

	overwrites []overwrite
	drops      int  // How many objects truncations have looked at.
	freed      int  // The weight of the records that ended sessions have had rewritten.
	moreClosed bool // The leader may know of closed files whose marks the command has not taken away.
}

// Apply implements replica.Machine. It returns a reply or an error.
func (m *Machine) Apply(state *kv.State, index uint64, encoded []byte) any {
	command := kv.Decode[pb.ShardCommand](encoded)
	if err := checkKnown(command); err != nil {
		return err
	}
	return m.applyDecoded(state, index, encoded, command)
}

// Skip implements replica.Machine.
func (m *Machine) Skip(state *kv.State, index uint64, encoded []byte) {
	m.applyDecoded(state, index, encoded, &pb.ShardCommand{})
}

func (m *Machine) applyDecoded(state *kv.State, index uint64, encoded []byte, command *pb.ShardCommand) any {
	m.totals.Index = index
	u := &update{Machine: m, Writer: m.records.Write(state, realm.Position(m.totals.Position)), state: state}
	u.followLevel()
	defer u.finish()
	u.summer, u.Watch = m.sums.Write(state, &u.Reader), u.inodeChanged
	u.digest(command, encoded)
	u.recalled = command.Recalled
	u.unmarkSome(command)
	switch what := command.What.(type) {
	case *pb.ShardCommand_Advance:
		if page := what.Advance.Seed; page != nil {
			u.seed(page)
		}
		if secret := what.Advance.Secret; secret != nil {
			m.secret = secret
			kv.Set(state, m.keys.secret, secret)
		}
		if start := what.Advance.Era; start != nil {
			u.enterEra(start)
		}
		u.advance(what.Advance.Events)
	case *pb.ShardCommand_Forced:
		u.totals.Forced = what.Forced
		u.markLost()
	case *pb.ShardCommand_Reign:
		u.crown(what.Reign)
	case *pb.ShardCommand_ListTerms_:
		u.listTerms(what.ListTerms)
	case *pb.ShardCommand_Witness:
		if !m.includes(state, what.Witness) {
			u.markLost()
		}
	case *pb.ShardCommand_Diverged:
		if what.Diverged == u.totals.Position {
			u.markLost()
		}
	case *pb.ShardCommand_Commit:
		m.commits.Add(1)
		u.limits = command.Limits
		return u.commit(what.Commit)
	case *pb.ShardCommand_Prepare:
		return u.prepare(what.Prepare)
	case *pb.ShardCommand_Acquire_:
		if err := u.checkRestored(what.Acquire); err != nil {
			return err
		}
		return u.acquire(what.Acquire)
	case *pb.ShardCommand_Void_:
		return u.voidLeases(what.Void)
	case *pb.ShardCommand_Edits:
		return u.applyEdits(what.Edits)
	case *pb.ShardCommand_Discard:
		return u.discard(what.Discard)
	case *pb.ShardCommand_Reap_:
		u.reap(what.Reap.Orphans)
	case *pb.ShardCommand_SweepFile:
		u.sweepFile(realm.Ino(what.SweepFile))
	case *pb.ShardCommand_SweepSession:
		u.sweepSession(realm.Session(what.SweepSession), sweepWeight)
	case *pb.ShardCommand_Trim:
		u.Trim(int(what.Trim))
	case *pb.ShardCommand_Reported_:
		u.storeReported(what.Reported.Parts)
	case *pb.ShardCommand_Count:
		u.summer.Count(int(what.Count))
	case *pb.ShardCommand_Delivered_:
		u.delivered(what.Delivered.Stretches)
	case *pb.ShardCommand_Stripes:
		return u.changeStripes(what.Stripes)
	case *pb.ShardCommand_GiveUp:
		u.markGivenUp(what.GiveUp.Versions)
	case *pb.ShardCommand_Found:
		u.found(what.Found.Versions)
	}
	return &pb.Empty{}
}

func (u *update) finish() {
	u.Finish()
	u.summer.Finish(u.meter.Summed)
	u.meter.Finish(&u.Reader)
	u.trimming.Store(u.NeedsTrim())
	u.queueNotices()
	kv.Put(u.state, u.keys.totals, u.totals)
	u.publishPoint()
}

// advance skips the events that an earlier leader's command has brought already. It has
// a budget of its own, so that marks never keep it from getting on.
func (u *update) advance(events []*pb.Event) {
	limit := u.Work() + maxCommandWeight
	for _, event := range events {
		if event.Position != u.totals.Position+1 || u.Work() >= limit {
			continue
		}
		if event.Position == 1 && u.id == realm.Root.Shard() {
			u.makeRoot(event.Time)
		}
		u.totals.Position, u.Now = event.Position, realm.Position(event.Position)
		u.totals.EventTime = event.Time
		switch what := event.What.(type) {
		case *pb.Event_Level:
			u.raise(what.Level)
		case *pb.Event_Mend:
			u.mend(what.Mend, event.Time)
		case *pb.Event_Recovered:
			u.recovered(what.Recovered)
		case *pb.Event_Created:
			u.CreateSnapshot(what.Created)
		case *pb.Event_Deleted:
			u.dismiss(realm.Position(what.Deleted))
		case *pb.Event_Backups:
			u.setBackups(what.Backups)
		case *pb.Event_Quota:
			u.setQuota(what.Quota)
		case *pb.Event_Held:
			u.AmendSnapshot(what.Held)
		case *pb.Event_Opened:
			u.putSession(realm.Session(event.Position), &pb.ShardSession{Credential: what.Opened.GetCredential()})
		case *pb.Event_Ended:
			u.endSession(realm.Session(what.Ended))
		case *pb.Event_Decision:
			u.decided(what.Decision)
		case *pb.Event_Restoring:
			u.restoring(what.Restoring)
		case *pb.Event_Map:
			u.cluster = u.cluster.With(what.Map)
			saved.Change(u.state, u.keys.cluster, what.Map)
		}
	}
}

// makeRoot opens the top directory to everyone, as /tmp is, so that whoever
// starts a cluster can use it.
func (u *update) makeRoot(time int64) {
	u.Put(&pb.Inode{Ino: uint64(realm.Root), Mode: syscall.S_IFDIR | 0o1777, Links: 2, Atime: time, Mtime: time, Ctime: time})
	u.totals.Inodes++
}

func (u *update) acquire(request *pb.ShardCommand_Acquire) any {
	session, ino, claim := realm.Session(request.Session), realm.Ino(request.Ino), request.Claim
	inode := u.Inode(ino, realm.Live)
	switch claims := u.claimsOf(session); {
	case u.sessions[session] == nil:
		return wire.Ended(session)
	case request.Mark == 0 && !standsBy(claims, claim):
		return wire.Malformed("request %d for a lease was answered long ago", claim)
	case inode == nil || wire.TagsDiffer(request.Tag, inode.Tag):
		return wire.Refused(syscall.ESTALE)
	case inode.Mode&syscall.S_IFMT != syscall.S_IFREG:
		return wire.Refused(syscall.EINVAL)
	case (inode.Writer == 0 || request.Mark != 0) && !u.mayWriteMore(session, request.WriteBack) && !slices.Contains(inode.OpenIn, uint64(session)):
		return wire.Denied(syscall.ENFILE, "the session, or its credential, has too many files open for writing")
	case u.isHeldUnchanged(ino):
		return errLeased(ino)
	case request.Mark != 0:
		return u.markMapped(session, inode, request.Mark)
	case inode.Writer == 0:
		if err := u.checkRecalled(wire.LeasesOn(inode)); err != nil {
			return err
		}
		inode = u.Edit(ino)
		u.noteIntact(inode)
		inode.Writer, inode.Readers = uint64(session), without(inode.Readers, uint64(session))
		if request.OnlyReads {
			inode.Readers = append(inode.Readers, uint64(session))
		}
		u.putInode(inode)
	case inode.Writer == uint64(session) && request.Announce > inode.Announced:
		inode = u.Edit(ino)
		inode.Announced = min(request.Announce, realm.MaxFileSize)
		u.putInode(inode)
	}
	return &pb.Empty{}
}

func (u *update) release(session realm.Session, ino realm.Ino, changes *pb.Changes) *pb.Inode {
	if u.leases[ino].session != session {
		return nil
	}
	inode := u.Edit(ino)
	u.endLease(inode, changes)
	u.putInode(inode)
	return inode
}

func (m *Machine) noteLease(inode *pb.Inode) {
	ino, session := realm.Ino(inode.Ino), realm.Session(inode.Writer)
	if m.leased[session] == nil {
		m.leased[session] = map[realm.Ino]bool{}
	}
	m.leases[ino], m.leased[session][ino] = leaseOf(inode), true
	m.recount(session)
}

// putInode stores an inode and keeps the table of leases in step with it.
func (u *update) putInode(inode *pb.Inode) {
	u.Put(inode)
	ino := realm.Ino(inode.Ino)
	was, wasLeased := u.leases[ino]
	if inode.Writer != 0 {
		u.noteLease(inode)
		if !wasLeased {
			kv.Add(u.state, u.keys.leases.Uint(inode.Ino), nil)
		}
	} else if wasLeased {
		delete(u.leases, ino)
		delete(u.leased[was.session], ino)
		u.recount(was.session)
		kv.Delete(u.state, u.keys.leases.Uint(inode.Ino))
	}
}

// reap removes orphans that nobody has open. The inode goes first, and the
// objects a budget at a time.
func (u *update) reap(orphans []*pb.ShardCommand_Orphan) {
	budget := trimBudget
	for _, orphan := range orphans {
		ino, key := realm.Ino(orphan.Ino), u.keys.orphans.Uint(orphan.Since).Uint(orphan.Ino)
		remains := kv.Get[pb.Remains](u.state, key)
		if _, leased := u.leases[ino]; remains == nil || leased || u.isBeingLinked(ino) {
			continue
		}
		if remains.Inode == nil {
			remains.Inode = u.Edit(ino)
			u.Drop(remains.Inode)
			u.totals.Inodes--
			budget--
		}
		for object := range u.Objects(ino, remains.NextObject, maxObjects, realm.Live) {
			if budget--; budget < 0 {
				remains.NextObject = object.Index
				kv.Put(u.state, key, remains)
				return
			}
			u.SetObject(remains.Inode, &pb.Object{Index: object.Index})
		}
		kv.Delete(u.state, key)
		u.totals.Orphans--
	}
}

// objectCount returns how many indexes a file of this size has.
func objectCount(size uint64) uint64 { return (size + realm.ObjectSize - 1) / realm.ObjectSize }
