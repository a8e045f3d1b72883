package timeline

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/level"
	"github.com/realmfs/realmfs/internal/meta/kv"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/roster"
)

const (
	// maxSessions bounds the sessions of one client credential. Every shard keeps a record of each.
	maxSessions = 32768
	// formerMaxSessions is that bound before level.Two.
	formerMaxSessions = 16384
	// maxClientName bounds what each session adds to a list of them.
	maxClientName = 256
	// maxHoldUp bounds each line about a stuck client.
	maxHoldUp = 256
	// forgetStuckAfter is how long the report of a stuck client counts.
	forgetStuckAfter = 5 * wire.HeartbeatEvery
	// maxOverflowing bounds the credentials that a list of sessions names as incomplete.
	maxOverflowing = 16
	// sessionPageBytes is where a list of sessions is cut. Nothing limits how many credentials have some.
	sessionPageBytes = 2 << 20
)

func (u update) open(request *pb.OpenSessionRequest) any {
	id, repeat := u.nonces[request.Nonce]
	if repeat && !u.isOpenerOf(u.sessions[id].Session) {
		return wire.ErrNotYours
	}
	if !repeat && u.level() > level.Disk5 && u.hasMostSessions() {
		return wire.Denied(syscall.EUSERS, "the credential %q has %d sessions already", u.caller.Name, u.mostSessions())
	}
	if !repeat {
		id = realm.Session(u.next())
		u.emit(&pb.Event{What: &pb.Event_Opened{Opened: &pb.Opened{Credential: u.caller.GetSerial()}}})
		u.nonces[request.Nonce], u.totals.Unused = id, false
		u.putSession(&pb.TimelineSession{
			Session: &pb.Session{Id: uint64(id), Client: request.Client, Opened: u.time, Holder: u.caller, Program: request.Program},
			Nonce:   request.Nonce,
		})
	} else if !proto.Equal(request.Program, u.sessions[id].Session.Program) {
		session := proto.CloneOf(u.sessions[id]) // Replies share the old one.
		session.Session.Program = request.Program
		u.putSession(session)
	}
	return &pb.OpenSessionReply{Session: uint64(id), Era: u.era()}
}

func (u update) isOpenerOf(session *pb.Session) bool {
	return session.Holder.GetSerial() == u.caller.GetSerial() ||
		u.level() >= level.Three && wire.DecodeHolder(session.Holder).FirstSerial() == wire.DecodeHolder(u.caller).FirstSerial()
}

func (u update) mostSessions() int {
	if u.level() >= level.Two {
		return maxSessions
	}
	return formerMaxSessions
}

// hasMostSessions reports whether the caller's credential has reached its bound.
func (u update) hasMostSessions() bool {
	if len(u.sessions) < u.mostSessions() || u.caller.GetSerial() == 0 {
		return false
	}
	count := 0
	for _, session := range u.sessions {
		if session.Session.Holder.GetSerial() == u.caller.Serial {
			count++
		}
	}
	return count >= u.mostSessions()
}

// shorten returns the first bytes of a text, without half a character at the end.
func shorten(text string, bytes int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), bytes)], ""))
}

func (u update) putSession(session *pb.TimelineSession) {
	u.sessions[realm.Session(session.Session.Id)] = session
	kv.Put(u.state, sessionKeys.Uint(session.Session.Id), session)
}

// end also aborts the session's undecided attempts: decide ignores them from now
// on, and the shards drop them at this event (R14).
func (u update) end(request *pb.EndSessionRequest) *pb.EndSessionReply {
	if session := u.sessions[realm.Session(request.Session)]; session != nil {
		delete(u.sessions, realm.Session(request.Session))
		delete(u.nonces, session.Nonce)
		kv.Delete(u.state, sessionKeys.Uint(request.Session))
		for key := range kv.Under(u.state, ticketKeys.Uint(request.Session)) {
			kv.Delete(u.state, key)
		}
		event := &pb.Event{What: &pb.Event_Ended{Ended: request.Session}}
		u.emit(event)
		u.endHolds(realm.Session(request.Session), request.Reason != "")
		if request.Reason != "" {
			u.fenced = append(u.fenced[max(0, len(u.fenced)+1-maxFenced):], event)
		}
	}
	return &pb.EndSessionReply{Position: u.totals.Position}
}

// hasEnded is false of a session that this replica has yet to hear of.
func (m *Machine) hasEnded(id realm.Session) bool {
	return uint64(id) <= m.totals.Position && m.sessions[id] == nil
}

// stuckClient has lost writes or locks, and refuses changes until it has reported that.
type stuckClient struct {
	session *pb.Session // It has ended, so this is from the heartbeat.
	holdUps []string
	silent  time.Duration
	reset   bool
	resets  uint64 // As in pb.HeartbeatRequest.
}

// overflow notes that a stuck client of some credential has lately been refused a place in the list.
type overflow struct {
	name   string // The credential's.
	silent time.Duration
}

// freed reports whether the client has only said that it has carried out a reset.
func (c *stuckClient) freed() bool { return c.resets > 0 && len(c.holdUps) == 0 }

func (l *leader) openSession(ctx context.Context, request *pb.OpenSessionRequest) (*pb.OpenSessionReply, error) {
	if request.Nonce == 0 || len(request.Client) > maxLabel {
		return nil, wire.Malformed("a session needs a nonce, and a name of at most %d bytes", maxLabel)
	}
	// A store that has data joins no other cluster. So one that was founded by mistake, in place of
	// metas that lack their directories, shows nobody its empty tree until three empty stores have joined.
	if len(l.clusterMap().Groups) == 0 {
		return nil, wire.Unavailable("the cluster is new, and waits for its first three stores; if it is not, its meta nodes lack their directories")
	}
	if err := wire.CheckMountFloor(l.router.Cluster(), wire.LevelOf(request.Program)); err != nil {
		return nil, err
	}
	request.Client, request.Program = shorten(request.Client, maxClientName), boundProgram(request.Program)
	reply, err := propose[pb.OpenSessionReply](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_Open{Open: request}})
	if caller := wire.Caller(ctx); err == nil && !wire.Trusted(caller) {
		reply.Pass, reply.ReadOnly = l.key.Pass(caller.FirstSerial(), reply.Session), caller.ReadOnly
	}
	return reply, err
}

// leave ends the caller's own session, or any for an administrator.
func (l *leader) leave(ctx context.Context, request *pb.EndSessionRequest) (*pb.EndSessionReply, error) {
	if err := l.guardSession(ctx, request.Session, request.Pass); err != nil && wire.Administrators.Admit(wire.Caller(ctx)) != nil && !l.succeeds(ctx, request) {
		return nil, err
	}
	reason := shorten(request.Reason, maxLabel)
	reply, err := l.endSession(ctx, &pb.EndSessionRequest{Session: request.Session, Reason: reason})
	if err == nil && request.AwaitShards {
		_, err = l.reach(ctx, &pb.Milestone{Position: reply.Position, Shards: l.openShards()})
	}
	return reply, err
}

// succeeds reports whether the caller has a session's pass and the limits of its opener, as a mount has that was
// started again after a renewal. The first credential's key has gone with the dead process.
func (l *leader) succeeds(ctx context.Context, request *pb.EndSessionRequest) bool {
	var opener credential.Holder
	l.group.View(func(pebble.Reader) {
		opener = wire.DecodeHolder(l.machine.sessions[realm.Session(request.Session)].GetSession().GetHolder())
	})
	return opener.HasLimitsOf(wire.Caller(ctx)) && l.key.Owns(opener.FirstSerial(), request.Session, request.Pass)
}

// openShards returns the shards that may hold inodes.
func (m *Machine) openShards() (shards []uint32) {
	for shard := range m.roster.GetOpen() {
		shards = append(shards, shard+1)
	}
	return shards
}

func (l *leader) openShards() (shards []uint32) {
	l.group.View(func(pebble.Reader) { shards = l.machine.openShards() })
	return shards
}

func (l *leader) endSession(ctx context.Context, request *pb.EndSessionRequest) (*pb.EndSessionReply, error) {
	reply, err := propose[pb.EndSessionReply](ctx, l, &pb.TimelineCommand{What: &pb.TimelineCommand_End{End: request}})
	if err == nil && request.Reason != "" {
		// A client may end its own session with any reason, so the line says whose word that is.
		l.log.Warn("session fenced", "session", request.Session, "reason", request.Reason, "by", cmp.Or(wire.Caller(ctx).Name, "the timeline"))
	}
	return reply, err
}

// allowanceOneIn is the part of the spare room that the sessions' allowances add up to (R18). A quarter of
// each margin is theirs, and a session may spend two allowances before it hears that the stores are full.
const allowanceOneIn = 8

func (l *leader) heartbeat(ctx context.Context, request *pb.HeartbeatRequest) (reply *pb.HeartbeatReply, err error) {
	l.credentials.note(ctx)
	id := realm.Session(request.Session)
	if id != 0 {
		if err := l.guardSession(ctx, request.Session, request.Pass); err != nil {
			return nil, err
		}
	}
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		reply = &pb.HeartbeatReply{
			Map:       l.mapNews.since(l.machine.cluster, realm.Position(request.MapPosition)),
			Limited:   l.machine.totals.Quotas > 0,
			Era:       l.machine.era(),
			FreeBytes: l.free, CapacityBytes: l.capacity, Sessions: uint32(len(l.machine.sessions)), Roster: l.machine.rosterAfter(request.RosterVersion),
		}
		reply.AllowanceBytes = l.spare / allowanceOneIn / uint64(len(l.machine.sessions)+1) // The caller may be about to open one.
		if request.UsesSiteCaches && !wire.Trusted(wire.Caller(ctx)) {
			reply.AttestKey = l.key.AttestKey()
		}
		l.saves.Add(time.Now(), request.Saves)
		switch {
		case id == 0:
		case request.Session > l.machine.totals.Position:
			err = wire.Unavailable("this node has not heard of session %d", id)
		case request.Stuck && l.machine.sessions[id] != nil && len(request.HoldUps) == 0 && request.Resets == 0:
			// A live session is stuck only by what it names.
		case request.Stuck: // This keeps no session alive.
			reply.Reset_, err = l.noteStuckLocked(wire.Caller(ctx), wire.Origin(ctx), request)
		case l.machine.sessions[id] == nil:
			err = wire.Ended(id)
		default:
			rest := wire.HeartbeatRest(len(l.machine.sessions))
			l.silent[id], reply.RestMilliseconds = -rest, uint32(rest.Milliseconds())
			l.activity.Post(time.Now(), request.Session, request.Activity)
			reply.RollCall = l.callersLocked(id)
		}
	})
	reply.HeldName = l.noteRenewal(ctx, request)
	return reply, err
}

// noteStuckLocked lists a stuck client, and reports whether an operator has reset it. Nothing
// else bounds the sessions that have ended, and a pass stays valid. So a credential has a share,
// and beyond that each machine has a few places, which its fellows cannot take.
func (l *leader) noteStuckLocked(caller credential.Holder, origin netip.Addr, request *pb.HeartbeatRequest) (reset bool, err error) {
	id := realm.Session(request.Session)
	earlier := l.stuck[id]
	if earlier == nil && l.stuckShare.HasRoom(id, caller.Serial) {
		l.stuckShare.Note(id, caller.Serial, 1)
	} else if earlier == nil && !l.stuckPlaces.take(id, caller.Serial, origin) {
		l.overflows[caller.Serial] = &overflow{name: caller.Name}
		return false, wire.Denied(syscall.EUSERS, "the credential %q has %d stuck clients already", caller.Name, l.stuckShare.Common)
	}
	reset = earlier != nil && earlier.reset && earlier.resets == request.Resets
	ended := &pb.Session{Id: request.Session, Client: shorten(request.Client, maxClientName), Holder: wire.EncodeHolder(caller)}
	l.stuck[id] = &stuckClient{session: ended, holdUps: shortenHoldUps(request.HoldUps), reset: reset, resets: request.Resets}
	return reset, nil
}

// forgetOldLocked counts a tick against the stuck clients, and drops them and the deadlines of flushes once they
// are stale. An ended session's deadlines go at once, since nothing bounds the sessions that come and go.
func (l *leader) forgetOldLocked() {
	for id, client := range l.stuck {
		if client.silent += tick; client.silent > forgetStuckAfter {
			delete(l.stuck, id)
			l.stuckShare.Note(id, 0, 0)
			l.stuckPlaces.free(id)
		}
	}
	for serial, noted := range l.overflows {
		if noted.silent += tick; noted.silent > forgetStuckAfter {
			delete(l.overflows, serial)
		}
	}
	for ticket, flush := range l.flushes {
		if id := realm.Session(ticket[0]); time.Since(flush.deadline) > maxFlush || l.machine.hasEnded(id) {
			delete(l.flushes, ticket)
			l.flushShare.Note(id, flush.credential, l.flushShare.Held(id)-1)
		}
	}
}

// shortenHoldUps keeps the end of each line, which has the file's name and its trouble.
func shortenHoldUps(lines []string) (short []string) {
	for _, line := range lines[:min(len(lines), wire.MaxHoldUps)] {
		short = append(short, shorten(line[max(0, len(line)-maxHoldUp):], maxHoldUp))
	}
	return short
}

// noteRollCall keeps a shard's roll call until its next request. A shard has no other way to
// reach a client that is not polling it.
func (l *leader) noteRollCall(request *pb.FollowRequest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.rollCalls, request.Shard); len(request.RollCall) > 0 {
		l.rollCalls[request.Shard] = slices.Sorted(slices.Values(request.RollCall))
	}
}

// callersLocked returns the shards that wait to hear from a session.
func (l *leader) callersLocked(id realm.Session) (shards []uint32) {
	for shard, called := range l.rollCalls {
		if _, found := slices.BinarySearch(called, uint64(id)); found {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

// fenceSilent also fences those whom a revocation is about to silence.
func (l *leader) fenceSilent() {
	reasons, passed := map[realm.Session]string{}, tick
	if l.leniency.Excuses(l.router.Node) || l.group.Stuck() {
		passed = 0
	}
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		maps.DeleteFunc(l.silent, func(id realm.Session, _ time.Duration) bool { return l.machine.sessions[id] == nil })
		for id, session := range l.machine.sessions {
			if _, heard := l.silent[id]; !heard { // The leader before may have told it to rest.
				l.silent[id] = -wire.HeartbeatRest(len(l.machine.sessions))
			}
			if l.silent[id] += passed; l.silent[id] > silenceLimit {
				reasons[id] = "silent for " + wire.FenceAfter.String()
			} else if roster.Revoked(l.machine.roster, session.Session.Holder.GetSerial()) || roster.Revoked(l.machine.roster, holderOf(session).GetSerial()) {
				reasons[id] = "its credential was revoked"
			} else if wire.LevelOf(session.Session.Program) < roster.MountFloor(l.machine.roster) {
				reasons[id] = "its release is below the mount floor" // It was opened just as the floor rose.
			}
		}
		l.forgetOldLocked()
	})
	var fences sync.WaitGroup
	for id, reason := range reasons {
		fences.Go(func() { // A failure is tried again at the next tick.
			_, _ = l.endSession(l.ctx, &pb.EndSessionRequest{Session: uint64(id), Reason: reason})
		})
	}
	fences.Wait()
}

func (l *leader) listSessions(ctx context.Context, request *pb.SessionsRequest) (*pb.SessionsReply, error) {
	if err := l.group.Barrier(ctx); err != nil {
		return nil, err
	}
	all := l.sessionsAfter(realm.Session(request.After), wire.Caller(ctx))
	slices.SortFunc(all, func(a, b *pb.SessionsReply_State) int { return cmp.Compare(a.Session.Id, b.Session.Id) })
	size := 0
	for i, state := range all {
		if size += proto.Size(state); size > sessionPageBytes {
			return &pb.SessionsReply{Sessions: all[:i+1], Resume: state.Session.Id, Overflowing: l.overflowing()}, nil
		}
	}
	return &pb.SessionsReply{Sessions: all, Overflowing: l.overflowing()}, nil
}

// overflowing returns the first few credentials whose stuck clients are not all listed.
func (l *leader) overflowing() (holders []*pb.Holder) {
	l.mu.Lock()
	defer l.mu.Unlock()
	serials := slices.Sorted(maps.Keys(l.overflows))
	for _, serial := range serials[:min(len(serials), maxOverflowing)] {
		holders = append(holders, &pb.Holder{Name: l.overflows[serial].name, Serial: serial})
	}
	return holders
}

func (l *leader) sessionsAfter(after realm.Session, caller credential.Holder) (all []*pb.SessionsReply_State) {
	l.group.View(func(pebble.Reader) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for id, session := range l.machine.sessions {
			if stuck := l.stuck[id]; id > after && (stuck == nil || stuck.freed()) {
				all = append(all, &pb.SessionsReply_State{Session: listed(session), SilentSeconds: uint32(max(l.silent[id], 0) / time.Second)})
			}
		}
		for id, client := range l.stuck {
			// A live session stays listed as it was opened.
			state := &pb.SessionsReply_State{Session: cmp.Or(listed(l.machine.sessions[id]), client.session), Stuck: true, Resets: client.resets}
			// The lines name files, which may be anywhere.
			if len(caller.Subtrees) == 0 || client.session.Holder.GetSerial() == caller.Serial {
				state.HoldUps = client.holdUps
			}
			if id > after && !client.freed() {
				all = append(all, state)
			}
		}
	})
	return all
}

// reset succeeds only once the client has said that it has carried the reset out, since the note
// of it goes with the client's silence or with this leader. Until then the caller asks again.
// The request's count keeps such a repeat from clearing a later loss.
func (l *leader) reset(_ context.Context, request *pb.ResetRequest) (*pb.Empty, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	client := l.stuck[realm.Session(request.Session)]
	if client != nil && client.resets > request.Resets {
		return &pb.Empty{}, nil
	}
	if client == nil || client.freed() {
		return nil, wire.Refused(syscall.ESRCH)
	}
	client.reset = true
	return nil, wire.Unavailable("the client has yet to carry out the reset")
}
