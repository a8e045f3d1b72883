package cli

import (
	"fmt"
	"io"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/realmfs/realmfs/internal/cli/monitor"
	"github.com/realmfs/realmfs/internal/level"
)

// daemonFlags are shared by the nodes of a cluster.
type daemonFlags struct {
	logFlags
	http           string
	httpIsOptional bool // The node starts even if it cannot have that address.
}

func (f *daemonFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.http, "http", "", "serve /metrics, /healthz and /readyz at `[HOST]:PORT`, and /debug/pprof/ to root and this user on this machine")
	f.logFlags.register(cmd)
}

// run calls serve with the process's logger, and lets the node be watched meanwhile.
func (f *daemonFlags) run(cmd *cobra.Command, node monitor.Source, serve func(*slog.Logger) error) error {
	log, err := f.logger(cmd.ErrOrStderr())
	if err != nil {
		return err
	}
	slog.SetDefault(log)
	log.Info("starting", "node", cmd.Name(), "version", level.Release())
	if f.http != "" {
		switch stop, err := monitor.Serve(f.http, level.Release(), node, log); {
		case err == nil:
			defer stop()
		case f.httpIsOptional:
			log.Error("going on without --http", "error", err)
		default:
			return fmt.Errorf("--http: %w", err)
		}
	}
	return serve(log)
}

// logFlags are shared by the commands that run until they are stopped.
type logFlags struct{ level, format string }

func (f *logFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.level, "log-level", "info", "the least `LEVEL` to log: debug, info, warn or error")
	cmd.Flags().StringVar(&f.format, "log-format", "text", "the `FORMAT` of the log: text or json")
}

func (f *logFlags) logger(to io.Writer) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(f.level)) != nil {
		return nil, fmt.Errorf("--log-level is %q, and must be debug, info, warn or error", f.level)
	}
	switch options := (&slog.HandlerOptions{Level: level}); f.format {
	case "text":
		return slog.New(slog.NewTextHandler(to, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(to, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q, and must be text or json", f.format)
}
