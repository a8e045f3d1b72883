package wire

import "context"

// IsBrief reports whether a method's handler does so little that waking a thread for it would cost as much. A Network may
// run it first on the goroutine that reads the connection, with a context from WithoutWaiting. If it fails there, it is run again as usual.
func IsBrief(method uint16) bool { return method == RenewAtOnce.ID }

type noWaitKey struct{}

// WithoutWaiting returns a context whose handler must fail where it would wait.
func WithoutWaiting(ctx context.Context) context.Context {
	return context.WithValue(ctx, noWaitKey{}, true)
}

// MayWait is false for a context from WithoutWaiting.
func MayWait(ctx context.Context) bool { return ctx.Value(noWaitKey{}) == nil }
