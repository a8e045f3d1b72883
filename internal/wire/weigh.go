package wire

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/realmfs/realmfs/internal/realm"
)

// Two bytes on the wire can decode to a message of two hundred, so the size of a request
// says little about its cost. A request that a client may make is therefore weighed first,
// by a pass over its bytes that allocates nothing. The pass follows the message's
// descriptor, so a field that is added to the protocol has limits without further work.

const (
	// maxDecoded bounds the memory of one decoded request. The largest commit of our own
	// client takes about a third of it.
	maxDecoded = 32 << 20
	// maxList and maxBytes bound the lists, and the strings and bytes, that fieldLimits omits.
	maxList  = 1 << 16
	maxBytes = 2 * realm.MaxXattrValue
	// maxNesting bounds the recursion of the pass and of the decoder.
	maxNesting = 16
)

// fieldLimits gives the most elements of a list, or the most bytes of another field.
var fieldLimits = map[protoreflect.FullName]int{
	"realmfs.AttendRequest.open":        maxOpenFiles,
	"realmfs.AttendRequest.unfinished":  maxOpenFiles,
	"realmfs.Changes.settle_on":         realm.MaxShards,
	"realmfs.Claims.pending":            MaxClaims,
	"realmfs.CommitRequest.steps":       MaxSteps,
	"realmfs.GlanceRequest.inos":        MaxFilesPerGlance,
	"realmfs.Header.kept":               8 * MaxSteps,
	"realmfs.Header.surrendered":        8 * MaxSteps,
	"realmfs.HoldPinsRequest.sequences": MaxSessionPins,
	"realmfs.FindPinRequest.except":     MaxPinExceptions,
	"realmfs.NoteTaskRequest.places":    MaxTaskDirs,
	"realmfs.PinChoice.except":          MaxPinExceptions,
	"realmfs.Relayed.message":           MaxMessage,
	"realmfs.Remover.checked":           2,
	"realmfs.RenewAtOnceRequest.shards": MaxShardsAtOnce,
	"realmfs.RunningTask.dirs":          MaxTaskDirs,
	"realmfs.TakeRequest.inputs":        MaxInputs,
	"realmfs.Staged.holders":            16,
	"realmfs.User.groups":               MaxGroups,
}

// maxOpenFiles is more than a message has room for, unless their numbers are very small.
const maxOpenFiles = 1 << 20

// Estimates of what each part of a request costs. The memory is an upper bound for Go's
// generated structs. The work is about what a shard spends on a part of a commit.
const (
	messageMemory = 64
	fieldMemory   = 24
	numberMemory  = 8
	messageWork   = 10 * time.Microsecond
	numberWork    = 500 * time.Nanosecond
)

// Cost is what a call takes from a server.
type Cost struct {
	Memory int           // In bytes, until the call has been answered.
	Work   time.Duration // An estimate of the processor time.
	Bulk   int           // Bytes of file data that the server takes in for the call, beyond those in it.
	// Forwarded says that those are the bytes of a write, which cost less while the disk keeps up.
	Forwarded bool
}

// Meter is how a Network learns what a call costs beyond its bytes.
type Meter interface {
	// Charge may wait until the caller has earned the work. It fails if the caller's
	// budget has no room for the memory.
	Charge(context.Context, Cost) error
}

// DiskMeter is a Meter that also wants to know how well a store's disk keeps up.
type DiskMeter interface {
	// Writing says that bytes wait for the disk until done is called.
	Writing(bytes int) (done func(written bool))
}

// Lender is a Meter whose Network can send one call's bulk in the reply to another, without a copy.
type Lender interface {
	// LendTo reports whether it keeps the bulk until the borrower's reply has been sent. Only the borrower's
	// handler may call it, and only while the lender's is running. That reply does not count as Pooled.
	LendTo(borrower Lender) bool
}

type meterKey struct{}

// LenderOf is for the handler of a call in the Bulk lane. It returns nil if the Network lends nothing.
func LenderOf(ctx context.Context) Lender {
	lender, _ := ctx.Value(meterKey{}).(Lender)
	return lender
}

// Writing is DiskMeter.Writing for the handler of a call in the Bulk lane.
func Writing(ctx context.Context, bytes int) (done func(written bool)) {
	if meter, ok := ctx.Value(meterKey{}).(DiskMeter); ok {
		return meter.Writing(bytes)
	}
	return func(bool) {}
}

// Charge lets the handler of a call that has Work, or is in the Bulk lane, bill its caller for work that the request did not show.
func Charge(ctx context.Context, cost Cost) error {
	meter, _ := ctx.Value(meterKey{}).(Meter)
	return Request{Meter: meter}.charge(ctx, cost)
}

// charge does nothing on a Network that keeps no budgets.
func (r Request) charge(ctx context.Context, cost Cost) error {
	if r.Meter == nil {
		return nil
	}
	return r.Meter.Charge(ctx, cost)
}

// decodeWeighed decodes a client's request if it is within the limits and the caller's
// budget. The caller is also charged for the given work.
func decodeWeighed[M any](ctx context.Context, call Request, work time.Duration) (*M, error) {
	cost := Cost{Work: work}
	descriptor := any((*M)(nil)).(proto.Message).ProtoReflect().Descriptor()
	if err := cost.addMessage(descriptor, call.Message, 0); err != nil {
		return nil, err
	}
	if err := call.charge(ctx, cost); err != nil {
		return nil, err
	}
	return decode[M](call.Message)
}

func (c *Cost) addMessage(message protoreflect.MessageDescriptor, data []byte, depth int) error {
	if depth > maxNesting {
		return Malformed("a request has more than %d levels", maxNesting)
	}
	fields := message.Fields()
	c.Memory += messageMemory + fieldMemory*fields.Len()
	c.Work += messageWork
	counts := make([]int, 32) // With a constant size, it stays on the stack.
	if fields.Len() > len(counts) {
		counts = make([]int, fields.Len())
	}
	for len(data) > 0 {
		number, encoding, value, rest, ok := nextField(data)
		if !ok {
			return Malformed("decoding a %s: it is cut short or damaged", message.Name())
		}
		data = rest
		field := fields.ByNumber(number)
		if field == nil { // The decoder drops it.
			c.Work += numberWork
			continue
		}
		count := elements(field, encoding, value)
		counts[field.Index()] += count
		if err := checkField(field, counts[field.Index()], len(value)); err != nil {
			return err
		}
		if err := c.addValue(field, value, count, depth); err != nil {
			return err
		}
		if c.Memory > maxDecoded {
			return Malformed("a request would take more than %d MiB to decode", maxDecoded>>20)
		}
	}
	return nil
}

func (c *Cost) addValue(field protoreflect.FieldDescriptor, value []byte, count, depth int) error {
	switch {
	case field.Message() != nil:
		return c.addMessage(field.Message(), value, depth+1)
	case holdsBytes(field):
		c.Memory += fieldMemory + len(value)
	default:
		c.Memory += count * numberMemory
	}
	if field.IsList() {
		c.Work += time.Duration(count) * numberWork
	}
	return nil
}

// nextField splits off the first field. The value is nil unless it has a length.
func nextField(data []byte) (number protowire.Number, encoding protowire.Type, value, rest []byte, ok bool) {
	number, encoding, n := protowire.ConsumeTag(data)
	if n < 0 || encoding == protowire.StartGroupType {
		return 0, 0, nil, nil, false
	}
	data = data[n:]
	if encoding == protowire.BytesType {
		value, n = protowire.ConsumeBytes(data)
	} else {
		n = protowire.ConsumeFieldValue(number, encoding, data)
	}
	return number, encoding, value, data[max(n, 0):], n >= 0
}

func holdsBytes(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind
}

// elements counts the values in one occurrence of a field. Only packed numbers have several.
func elements(field protoreflect.FieldDescriptor, encoding protowire.Type, value []byte) (count int) {
	if encoding != protowire.BytesType || field.Message() != nil || holdsBytes(field) {
		return 1
	}
	switch field.Kind() { //nolint:exhaustive // The rest are varints.
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		count = len(value) / 4
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		count = len(value) / 8
	default:
		for _, b := range value {
			count += int(^b >> 7)
		}
	}
	return max(count, 1)
}

// checkField is given how many values the field has had so far, and the size of the latest.
func checkField(field protoreflect.FieldDescriptor, count, size int) error {
	mostValues, mostBytes := 1, maxBytes
	if field.Cardinality() == protoreflect.Repeated {
		mostValues = cmp.Or(fieldLimits[field.FullName()], maxList)
	} else if size > maxBytes {
		mostBytes = cmp.Or(fieldLimits[field.FullName()], maxBytes)
	}
	// The decoder would merge the repeats of a single message, and so join their lists.
	if count > mostValues {
		return Malformed("%s has more values than its limit of %d", field.FullName(), mostValues)
	}
	if size > mostBytes && holdsBytes(field) {
		return Malformed("%s has %d bytes, and its limit is %d", field.FullName(), size, mostBytes)
	}
	return nil
}
