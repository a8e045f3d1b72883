package wire

import (
	"context"
	"time"
)

const (
	// beatGapPerSession holds all clients together to 2,000 heartbeats a second, as far as MaxHeartbeatRest allows.
	beatGapPerSession = 500 * time.Microsecond
	// MaxHeartbeatRest is also how much later than usual a silent client of a large farm is fenced.
	MaxHeartbeatRest = 2 * time.Second
)

// HeartbeatRest returns how much longer than HeartbeatEvery clients wait between heartbeats, if the cluster has so many sessions.
func HeartbeatRest(sessions int) time.Duration {
	return min(max(time.Duration(sessions)*beatGapPerSession-HeartbeatEvery, 0), MaxHeartbeatRest)
}

type heartbeatKey struct{}

// ForHeartbeat returns a context whose calls look for the leader on behalf of a heartbeat.
func ForHeartbeat(ctx context.Context) context.Context {
	return context.WithValue(ctx, heartbeatKey{}, true)
}

// ServesHeartbeat reports whether a context comes from ForHeartbeat.
func ServesHeartbeat(ctx context.Context) bool { return ctx.Value(heartbeatKey{}) != nil }

type onTimeKey struct{}

// OnTime returns a context for a heartbeat whose client is far from being fenced. It and its probes
// may then wait behind the client's other calls, and so need no connections of their own.
func OnTime(ctx context.Context) context.Context { return context.WithValue(ctx, onTimeKey{}, true) }

// IsOnTime reports whether a context comes from OnTime.
func IsOnTime(ctx context.Context) bool { return ctx.Value(onTimeKey{}) != nil }
