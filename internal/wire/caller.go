package wire

import (
	"context"
	"net/netip"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

type callerKey struct{}

// WithCaller is how a Network tells a handler who is calling.
func WithCaller(ctx context.Context, holder credential.Holder) context.Context {
	return context.WithValue(ctx, callerKey{}, holder)
}

// Caller returns who made the call that a handler is serving, on the Network's
// word. Outside a handler it is the zero Holder, who may do nothing.
func Caller(ctx context.Context) credential.Holder {
	holder, _ := ctx.Value(callerKey{}).(credential.Holder)
	return holder
}

type originKey struct{}

// WithOrigin is how a Network tells a handler which machine is calling.
func WithOrigin(ctx context.Context, address netip.Addr) context.Context {
	return context.WithValue(ctx, originKey{}, address.Unmap())
}

// Origin returns the zero value if the Network has not said.
func Origin(ctx context.Context) netip.Addr {
	address, _ := ctx.Value(originKey{}).(netip.Addr)
	return address
}

// EncodeHolder is for a server that passes on, or records, who called.
func EncodeHolder(h credential.Holder) *pb.Holder {
	encoded := &pb.Holder{Name: h.Name, Serial: h.Serial, Role: uint32(h.Role), ReadOnly: h.ReadOnly, Replaces: h.Replaces}
	for _, dir := range h.Subtrees {
		encoded.Subtrees = append(encoded.Subtrees, uint64(dir))
	}
	return encoded
}

// DecodeHolder undoes EncodeHolder. Nil gives the zero Holder.
func DecodeHolder(h *pb.Holder) credential.Holder {
	holder := credential.Holder{Name: h.GetName(), Serial: h.GetSerial(), Role: credential.Role(h.GetRole()), ReadOnly: h.GetReadOnly(), Replaces: h.GetReplaces()}
	for _, dir := range h.GetSubtrees() {
		holder.Subtrees = append(holder.Subtrees, realm.Ino(dir))
	}
	return holder
}
