package client

import (
	"context"
	"time"

	"github.com/realmfs/realmfs/client/internal/save"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// A program says on whose behalf it makes changes by deriving a context, since that also reaches the calls of an FS. Each exported
// method reads those options once, with optionsOf, and passes them on as arguments. The write path reads nothing from a context.

type (
	// Task stands for some programs whose supervisor asks in the end whether they have lost anything, as 'realmfs pin' does.
	Task = save.Task
	// TakeTask names one run of a task of a take. It is zero for any other writer.
	TakeTask = save.TakeTask
	// Origin says who may have made a call. A call whose context has none counts as Outside and Unknown.
	Origin = save.Origin
	// Reservation names a snapshot that was taken with SnapshotOptions.Reserves.
	Reservation = save.Reservation
)

// MaxReceiving is how many reservations Receiving takes.
const MaxReceiving = wire.MaxReceiving

// changeOptions has all that a context can say about a change.
type changeOptions struct {
	by      save.Caller
	remover *pb.Remover // See ObeySticky.
	owner   *uint32     // See AsOwner.
}

type changeOptionsKey struct{}

func optionsOf(ctx context.Context) changeOptions {
	if options, found := ctx.Value(changeOptionsKey{}).(*changeOptions); found {
		return *options
	}
	return changeOptions{}
}

func callerOf(ctx context.Context) save.Caller { return optionsOf(ctx).by }

func withOption(ctx context.Context, set func(*changeOptions)) context.Context {
	options := optionsOf(ctx)
	set(&options)
	return context.WithValue(ctx, changeOptionsKey{}, &options)
}

// WithOrigin attributes opens, changes and locks to an origin, which must not change afterwards.
func WithOrigin(ctx context.Context, origin *Origin) context.Context {
	return withOption(ctx, func(o *changeOptions) { o.by.Origin = origin })
}

// FailTasksAfter takes the error of a call. If that is due to a lost session, the tasks
// of the context's origin fail, since their program may ignore it.
func FailTasksAfter(ctx context.Context, err error) { callerOf(ctx).FailTasksAfter(err) }

// Receiving lets the changes of a context, and of the files that are opened with it, pass
// some reservations. Once one of those has ended, they give EBUSY in its directory.
func Receiving(ctx context.Context, held []Reservation) context.Context {
	return withOption(ctx, func(o *changeOptions) { o.by.Receiving = held })
}

// BegunBy says that a change of names belongs to a call that had begun by the given time.
// The change then need not wait for files that the client began to write after that.
func BegunBy(ctx context.Context, begun time.Time) context.Context {
	return withOption(ctx, func(o *changeOptions) { o.by.Begun = begun })
}

// MayOnlyRead says that a BeginFill may be for a mere read. The file then counts as being written only from its first change on.
func MayOnlyRead(ctx context.Context) context.Context {
	return withOption(ctx, func(o *changeOptions) { o.by.MayOnlyRead = true })
}

// DropPrivileges makes a write, a truncation or a SetAttr also clear a file's setuid
// and setgid bits, as Linux does. The shard decides by the mode that the file has when
// the change is applied. If the caller's group is given, and is not the file's, setgid
// is cleared even where that group may not execute the file.
func DropPrivileges(ctx context.Context, group *uint32) context.Context {
	drop := &pb.DropPrivileges{}
	if group != nil {
		drop.Groups = []uint32{*group}
	}
	return withOption(ctx, func(o *changeOptions) { o.by.Drop = drop })
}

// ObeySticky makes Remove and Rename fail with EPERM where they would take a name of another
// user out of another's sticky directory. The shard decides by what has the name when the change
// is applied. It lets through the inodes, at most two, that the caller has already judged.
func ObeySticky(ctx context.Context, uid uint32, checked ...uint64) context.Context {
	return withOption(ctx, func(o *changeOptions) { o.remover = &pb.Remover{Uid: uid, Checked: checked} })
}

// AsOwner makes SetAttr refuse a mode, an owner, a group or a time with EPERM, unless the node
// is this user's when the change is applied.
func AsOwner(ctx context.Context, uid uint32) context.Context {
	return withOption(ctx, func(o *changeOptions) { o.owner = &uid })
}

// WrittenBy names the user for the stamps of the files that a call opens or changes.
func WrittenBy(ctx context.Context, uid uint32) context.Context {
	return withOption(ctx, func(o *changeOptions) { o.by.Writer = &uid })
}
