package wire

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Limits that both ends rely on.
const (
	// MaxMessage and MaxBulk bound what a peer can make a node allocate.
	MaxMessage = 8 << 20
	MaxBulk    = 8 << 20
	// MaxSteps and MaxCommitBytes keep one commit from holding up a shard's log.
	MaxSteps       = 256
	MaxCommitBytes = 2 << 20
	// MaxClaims is how many requests for leases a session may have in flight.
	MaxClaims = 1024
	// MaxTickets is how far a session's newest ticket may be ahead of its oldest.
	MaxTickets = 1 << 16
	// MaxObjectsPerPage is the widest stretch of an object map in one reply.
	MaxObjectsPerPage = 4096
	// MaxVersionsPerPage bounds the lists that stores and shards exchange.
	MaxVersionsPerPage = 4096
	// MaxFilesPerGlance is how many files one call to Glance may ask about.
	MaxFilesPerGlance = 256
	// MaxHoldUps is how many files a stuck client names.
	MaxHoldUps = 8
	// MaxSnapshotsPerPage is how many snapshots one call to Exclusive may ask about.
	MaxSnapshotsPerPage = 256
	// MaxPathsPerPage ends a page once its paths have more bytes. A single path can have 512 KiB.
	MaxPathsPerPage = 1 << 20
	// MaxGroups is how many of a user's groups count in a rollback.
	MaxGroups = 1024
	// MaxQuotas bounds what the shards tell each other.
	MaxQuotas = 10000

	// HeartbeatEvery is how often clients and stores show that they are alive.
	HeartbeatEvery = time.Second
	// FenceAfter is how long a session may be silent, or ignore a recall.
	FenceAfter = 30 * time.Second
	// RecallPatience is how long others wait for the write lease of a session that is still getting its writes in.
	RecallPatience = 30 * time.Minute
	// ReservationTerm is how long a store keeps room for a session that does not renew it. It outlasts a fence.
	ReservationTerm = FenceAfter * 3 / 2
	// LongPoll is the longest that a server holds a call while it waits for news.
	LongPoll = 2 * time.Second
	// ForwardLimit is how long a store goes on asking a forwarder for a write that has not come.
	ForwardLimit = 30 * time.Second
	// KnockFor is how long a meta node tries to get an answer at a store's address.
	KnockFor = 3 * time.Second
)

// MaxReservation is the most that a store keeps for one session. It has room for the longest write beside a step of small patches.
const MaxReservation = 4 << 30

// What some calls cost a client's budget, beyond what their size suggests.
const (
	// logWork is for an entry in a shard's log, and timelineWork for one that every shard applies.
	logWork      = 100 * time.Microsecond
	timelineWork = 2 * time.Millisecond
	// searchWork is for a call that may read many records to give a short answer.
	searchWork = time.Millisecond
	// glanceWork is for a call about a list. Its handler charges for each file, or for its time.
	glanceWork = 10 * time.Microsecond
)

// Served by every meta node. This file has all the calls but those of package
// replica, whose ids are 10 to 19 and 1900 to 1903.
var (
	Hello = Method[pb.Empty, pb.Cluster]{ID: 1, Who: Everyone.andCaches()}
	// Leader asks whom a node takes for the leader of the header's group. It
	// fails with NOT_LEADER unless that is the node itself.
	Leader = Method[pb.Header, pb.Empty]{ID: 2, Who: Everyone.andCaches()}
	// CallBack tells a store whether it can be called. Stores serve it too.
	CallBack = Method[pb.CallBackRequest, pb.CallBackReply]{ID: 154, Who: Servers}
	// Secret needs no leader. It lets a store that cannot join check the permits of readers.
	Secret = Method[pb.Empty, pb.SecretReply]{ID: 159, Who: Servers}
	// Method 3 passes another call on: see Router.ServeRelay.
)

// ClockMethod is answered by a transport with TLS itself. The reply is Unix time in milliseconds, as 8 big-endian bytes.
const ClockMethod = 0xffff

// Served by the timeline's leader.
var (
	OpenSession    = Method[pb.OpenSessionRequest, pb.OpenSessionReply]{ID: 20, Who: Everyone, Work: timelineWork}
	EndSession     = Method[pb.EndSessionRequest, pb.EndSessionReply]{ID: 21, Who: Everyone, Work: timelineWork}
	Heartbeat      = Method[pb.HeartbeatRequest, pb.HeartbeatReply]{ID: 22, Who: Everyone.andCaches()}
	Sessions       = Method[pb.SessionsRequest, pb.SessionsReply]{ID: 23, Who: Observers}
	Reset          = Method[pb.ResetRequest, pb.Empty]{ID: 24, Who: Administrators}
	CreateSnapshot = Method[pb.CreateSnapshotRequest, pb.SnapshotReply]{ID: 25, Who: Writers, Work: timelineWork}
	DeleteSnapshot = Method[pb.DeleteSnapshotRequest, pb.SnapshotReply]{ID: 26, Who: Supervisors, Work: timelineWork}
	// DeleteMarker deletes only a snapshot that reserves its directory: whoever can begin a reservation must be able to end it.
	DeleteMarker   = Method[pb.DeleteSnapshotRequest, pb.SnapshotReply]{ID: 630, Who: Writers, Work: timelineWork}
	Join           = Method[pb.JoinRequest, pb.JoinReply]{ID: 27, Who: Servers}
	Report         = Method[pb.ReportRequest, pb.ReportReply]{ID: 28, Who: Servers}
	TimelineStatus = Method[pb.Empty, pb.TimelineStatus]{ID: 29, Who: Everyone, Work: searchWork}
	Keep           = Method[pb.KeepRequest, pb.KeepReply]{ID: 30, Who: Supervisors, Work: timelineWork}
	Schedules      = Method[pb.SchedulesRequest, pb.SchedulesReply]{ID: 31, Who: Everyone, Work: glanceWork}
	Catalog        = Method[pb.CatalogRequest, pb.CatalogReply]{ID: 32, Who: Observers, Work: glanceWork}
	SaveTimes      = Method[pb.Empty, pb.SaveTimes]{ID: 33, Who: Observers}
	Deeds          = Method[pb.DeedsRequest, pb.DeedsReply]{ID: 34, Who: Observers, Work: glanceWork}
	SetQuota       = Method[pb.SetQuotaRequest, pb.KeepReply]{ID: 35, Who: Administrators}
	// ConfirmSnapshot spares a busy reader the lookups of .snap/NAME.
	ConfirmSnapshot = Method[pb.ConfirmSnapshotRequest, pb.ConfirmSnapshotReply]{ID: 36, Who: Everyone}
	// Spread asks the timeline which shards may hold something below a directory,
	// now or in a snapshot.
	Spread = Method[pb.Place, pb.Milestone]{ID: 55, Who: Everyone}
	// Arrival asks the timeline since when a directory has been below another.
	Arrival = Method[pb.ArrivalRequest, pb.ArrivalReply]{ID: 127, Who: Supervisors, Work: searchWork}
	// Restore asks the timeline for a rollback or a clone.
	Restore = Method[pb.RestoreRequest, pb.SnapshotReply]{ID: 56, Who: Supervisors, Work: timelineWork}
	// AbortRestore gives up a rollback or a clone that has not begun to switch names.
	AbortRestore = Method[pb.AbortRestoreRequest, pb.Empty]{ID: 120, Who: Administrators}

	// Shards make these.
	Follow = Method[pb.FollowRequest, pb.Events]{ID: 60, Who: Servers}
	// Decide answers with a position by which the attempt had been decided, by
	// this call or an earlier one.
	Decide = Method[pb.Decision, pb.Milestone]{ID: 61, Who: Servers}
	Reach  = Method[pb.Milestone, pb.Empty]{ID: 62, Who: Servers}
	// Impending is what a shard that is on alert asks before a commit.
	Impending = Method[pb.ImpendingRequest, pb.ImpendingReply]{ID: 781, Who: Servers}

	// Roster answers with one that has every change made before the call.
	Roster     = Method[pb.Empty, pb.Cluster]{ID: 66, Who: Everyone.andCaches()}
	ReportMeta = Method[pb.MetaReport, pb.MetaReportReply]{ID: 67, Who: Servers}
	Arrange    = Method[pb.ArrangeRequest, pb.Cluster]{ID: 68, Who: Administrators}
	// AcceptRecovery lets the stores delete again after a recovery.
	AcceptRecovery = Method[pb.AcceptRecoveryRequest, pb.Recovery]{ID: 140, Who: Administrators}
	// Vouch is for a store that is about to act on the word of a shard's new leader.
	Vouch = Method[pb.VouchRequest, pb.Empty]{ID: 147, Who: Servers}
	// ArrangeStores drains or removes stores, or begins or ends their maintenance.
	ArrangeStores = Method[pb.ArrangeStoresRequest, pb.MapChange]{ID: 69, Who: Administrators}
)

// Served by a shard's leader.
var (
	Lookup         = Method[pb.LookupRequest, pb.LookupReply]{ID: 40, Who: Everyone}
	Stat           = Method[pb.StatRequest, pb.StatReply]{ID: 41, Who: Everyone}
	List           = Method[pb.ListRequest, pb.ListReply]{ID: 42, Who: Everyone}
	Renew          = Method[pb.RenewRequest, pb.RenewReply]{ID: 54, Who: Everyone}
	LastParent     = Method[pb.LastParentRequest, pb.LastParentReply]{ID: 3417, Who: Everyone}
	Glance         = Method[pb.GlanceRequest, pb.GlanceReply]{ID: 173, Who: Everyone, Work: glanceWork}
	Snapshots      = Method[pb.SnapshotsRequest, pb.SnapshotsReply]{ID: 43, Who: Everyone, Work: glanceWork}
	Acquire        = Method[pb.AcquireRequest, pb.AcquireReply]{ID: 44, Who: Writers, Work: logWork}
	Recall         = Method[pb.RecallRequest, pb.RecallReply]{ID: 4044, Who: Writers}
	Attend         = Method[pb.AttendRequest, pb.AttendReply]{ID: 45, Who: Everyone, Patient: true, Work: glanceWork}
	Commit         = Method[pb.CommitRequest, pb.CommitReply]{ID: 46, Who: Everyone, Work: logWork}
	Judge          = Method[pb.JudgeRequest, pb.JudgeReply]{ID: 47, Who: Inspectors}
	Named          = Method[pb.NamedRequest, pb.NamedReply]{ID: 48, Who: Inspectors}
	ShardStatus    = Method[pb.ShardStatusRequest, pb.ShardStatus]{ID: 49, Who: Everyone, Work: searchWork}
	Audit          = Method[pb.AuditRequest, pb.AuditReply]{ID: 50, Who: Inspectors}
	Crossings      = Method[pb.CrossingsRequest, pb.CrossingsReply]{ID: 122, Who: Inspectors}
	Finished       = Method[pb.FinishedRequest, pb.Empty]{ID: 51, Who: Writers}
	Quotas         = Method[pb.QuotasRequest, pb.QuotasReply]{ID: 52, Who: Everyone, Work: searchWork}
	Usage          = Method[pb.UsageRequest, pb.UsageReply]{ID: 53, Who: Servers, Patient: true}
	ChangedInodes  = Method[pb.ChangesRequest, pb.ChangedInodes]{ID: 57, Who: Everyone, Work: searchWork}
	ChangedEntries = Method[pb.ChangesRequest, pb.ChangedEntries]{ID: 58, Who: Everyone, Work: searchWork}
	Exclusive      = Method[pb.ExclusiveRequest, pb.ExclusiveReply]{ID: 59, Who: Everyone, Work: searchWork}
	Locate         = Method[pb.LocateRequest, pb.LocateReply]{ID: 150, Who: Inspectors}
	GiveUp         = Method[pb.LossRequest, pb.Empty]{ID: 151, Who: Administrators}
	// Releasing is for a store that has refused a reservation.
	Releasing = Method[pb.ReleasingRequest, pb.ReleasingReply]{ID: 232, Who: Servers}
	// Found is for a store that has a sound copy of a version that was given up.
	Found = Method[pb.LossRequest, pb.Empty]{ID: 152, Who: Servers}
	// Losses is for a client that may see the file, or knows the versions' names, which cannot be guessed.
	Losses = Method[pb.LossesRequest, pb.LossesReply]{ID: 153, Who: Everyone}

	// The timeline and other shards make these.
	Vacancy = Method[pb.VacancyRequest, pb.Vacancy]{ID: 4762, Who: Servers}
	Prepare = Method[pb.PrepareRequest, pb.PrepareReply]{ID: 70, Who: Servers}
	Flush   = Method[pb.FlushRequest, pb.Empty]{ID: 71, Who: Servers}
	Void    = Method[pb.VoidRequest, pb.VoidReply]{ID: 76, Who: Servers}
	Edits   = Method[pb.EditsRequest, pb.EditsReply]{ID: 75, Who: Servers}
	Discard = Method[pb.DiscardRequest, pb.DiscardReply]{ID: 121, Who: Servers}
	// Alert tells a shard that a snapshot is about to enter the timeline.
	Alert = Method[pb.AlertRequest, pb.Empty]{ID: 780, Who: Servers}
	// RecallAhead applies nothing. It recalls the read leases that the edits will break.
	// Given no edits, it waits until nobody uses those.
	RecallAhead = Method[pb.EditsRequest, pb.Empty]{ID: 190, Who: Servers}

	// The timeline makes these in a recovery.
	Standing = Method[pb.StandingRequest, pb.ShardStanding]{ID: 141, Who: Servers}
	Survey   = Method[pb.SurveyRequest, pb.SurveyReply]{ID: 142, Who: Servers}
)

// Served by stores.
var (
	Write       = Method[pb.WriteRequest, pb.WriteReply]{ID: 80, Who: Writers, Lane: Bulk}
	Read        = Method[pb.ReadRequest, pb.ReadReply]{ID: 81, Who: Everyone.andCaches(), Lane: Bulk, Pooled: true}
	Notify      = Method[pb.Notices, pb.Empty]{ID: 82, Who: Servers}
	StoreStatus = Method[pb.Empty, pb.StoreStatus]{ID: 83, Who: Everyone}
	// Witness asks a store for the latest that it has heard from the timeline.
	Witness   = Method[pb.Empty, pb.LogPoint]{ID: 85, Who: Servers}
	Inventory = Method[pb.InventoryRequest, pb.InventoryReply]{ID: 84, Who: Inspectors}
	// Reserve and Prospect share a connection with the caller's writes, so they need no other.
	Reserve  = Method[pb.ReserveRequest, pb.ReserveReply]{ID: 230, Who: Writers, Lane: Bulk}
	Prospect = Method[pb.ProspectRequest, pb.ProspectReply]{ID: 231, Who: Writers, Lane: Bulk}
	// Progress is how a shard finds out whether the holder of a recalled lease is getting its writes in.
	Progress = Method[pb.ProgressRequest, pb.ProgressReply]{ID: 86, Who: Servers}
	// Knock succeeds if the address leads to the store that has asked for a CallBack.
	Knock = Method[pb.CallBackRequest, pb.Empty]{ID: 155, Who: Servers}
	// Forward is how the other members of a group get the bytes that a client has sent to one.
	Forward = Method[pb.ForwardRequest, pb.Empty]{ID: 220, Who: Servers, Lane: Bulk, Pooled: true}
	// Ping shares a connection with the caller's writes, so its answer shows that the earlier ones have arrived.
	Ping = Method[pb.Empty, pb.Empty]{ID: 221, Who: Writers, Lane: Bulk}
)
