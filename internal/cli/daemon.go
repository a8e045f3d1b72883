package cli

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/spf13/cobra"
)

// daemonFlags are shared by the commands that run until they are stopped.
type daemonFlags struct {
	pprof string
	level string
}

func (f *daemonFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.pprof, "pprof", "", "serve Go profiles at http://`HOST:PORT`/debug/pprof/")
	cmd.Flags().StringVar(&f.level, "log-level", "info", "the least `LEVEL` to log: debug, info, warn or error")
}

// run calls serve with the process's logger, and serves profiles meanwhile.
func (f *daemonFlags) run(cmd *cobra.Command, serve func(*slog.Logger) error) error {
	var level slog.Level
	if level.UnmarshalText([]byte(f.level)) != nil {
		return fmt.Errorf("--log-level is %q, and must be debug, info, warn or error", f.level)
	}
	log := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
	slog.SetDefault(log)
	if f.pprof != "" {
		listener, err := net.Listen("tcp", f.pprof)
		if err != nil {
			return fmt.Errorf("--pprof: %w", err)
		}
		routes := http.NewServeMux()
		routes.HandleFunc("/debug/pprof/", pprof.Index)
		routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
		server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
		var serving sync.WaitGroup
		serving.Go(func() { _ = server.Serve(listener) })
		defer serving.Wait()
		defer server.Close()
		log.Info("serving profiles", "url", "http://"+listener.Addr().String()+"/debug/pprof/")
	}
	return serve(log)
}
