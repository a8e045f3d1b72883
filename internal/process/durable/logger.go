package durable

import (
	"context"
	"fmt"
	"log/slog"
)

// Logger is the logger of Pebble and of etcd raft. What they call fatal is
// a broken invariant or a failed sync, and neither expects the call to return.
type Logger struct{ Log *slog.Logger }

func (l Logger) printf(level slog.Level, format string, args []any) {
	if ctx := context.Background(); l.Log.Enabled(ctx, level) {
		l.Log.Log(ctx, level, fmt.Sprintf(format, args...))
	}
}

func (l Logger) Debug(...any)                        {}
func (l Logger) Debugf(string, ...any)               {}
func (l Logger) Info(args ...any)                    { l.Infof("%s", fmt.Sprint(args...)) }
func (l Logger) Infof(format string, args ...any)    { l.printf(slog.LevelDebug, format, args) }
func (l Logger) Warning(args ...any)                 { l.Warningf("%s", fmt.Sprint(args...)) }
func (l Logger) Warningf(format string, args ...any) { l.printf(slog.LevelWarn, format, args) }
func (l Logger) Error(args ...any)                   { l.Errorf("%s", fmt.Sprint(args...)) }
func (l Logger) Errorf(format string, args ...any)   { l.printf(slog.LevelError, format, args) }
func (l Logger) Fatal(args ...any)                   { panic(fmt.Sprint(args...)) }
func (l Logger) Fatalf(format string, args ...any)   { panic(fmt.Sprintf(format, args...)) }
func (l Logger) Panic(args ...any)                   { l.Fatal(args...) }
func (l Logger) Panicf(format string, args ...any)   { l.Fatalf(format, args...) }
