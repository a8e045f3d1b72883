// Package monitor is a node's HTTP side: Prometheus metrics, health and profiles.
//
// It counts nothing itself and keeps no state. Each scrape reads what the node knows
// anyway, so the save path pays nothing, and neither does a node that nobody watches.
// No metric names a file, a snapshot or a client, since nobody is authenticated here.
package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/lobby"
)

const (
	// askLimit bounds a scrape of a node that is stuck. A shard may take a second.
	askLimit      = 3 * time.Second
	scrapesAtOnce = 8
)

// Source is a node, as far as it can be watched.
type Source interface {
	// ready returns why the node cannot do its work, or nil.
	ready(context.Context) error
	// measure leaves out what it cannot find out, so that no stale value is believed.
	measure(context.Context, sheet)
}

// Serve answers at an address until stop is called.
func Serve(address, release string, source Source, log *slog.Logger) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: routes(release, source), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn), ConnState: lobby.ForHTTP(),
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	log.Info("serving metrics, health and profiles", "url", "http://"+listener.Addr().String())
	return func() { server.Close(); serving.Wait() }, nil
}

func routes(release string, source Source) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{release, source}, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	// A compressor would take more memory than it could save on a few kilobytes.
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: scrapesAtOnce}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), askLimit)
		defer cancel()
		if err := source.ready(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.HandleFunc("/debug/pprof/", privately(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", privately(pprof.Profile))
	mux.HandleFunc("/debug/pprof/trace", privately(pprof.Trace))
	return mux
}

type collector struct {
	release string
	source  Source
}

// Describe promises nothing, since what a meta node reports depends on what it leads.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), askLimit)
	defer cancel()
	s := sheet{out: out}
	s.with("version", c.release).gauge("build_info", "Always 1; the label is the release.", 1)
	s.flag("ready", "Whether /readyz succeeds.", c.source.ready(ctx) == nil)
	c.source.measure(ctx, s)
	sweepIfIdle()
}

// sweepIfIdle keeps the garbage of scrapes from piling up in an idle node, which took a
// meta from 32 to 48 MiB. A busy node has always collected more recently than this.
func sweepIfIdle() {
	var stats debug.GCStats
	if debug.ReadGCStats(&stats); time.Since(stats.LastGC) > 10*time.Second {
		runtime.GC()
	}
}

// sheet takes the readings of one scrape. It is safe for concurrent use.
type sheet struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s sheet) with(label string, value any) sheet {
	return sheet{s.out, prometheus.Labels{label: fmt.Sprint(value)}}
}

func (s sheet) note(kind prometheus.ValueType, name, help string, value float64) {
	desc := prometheus.NewDesc("realmfs_"+name, help, nil, s.labels)
	metric, err := prometheus.NewConstMetric(desc, kind, value)
	if err != nil {
		metric = prometheus.NewInvalidMetric(desc, err)
	}
	s.out <- metric
}

func (s sheet) gauge(name, help string, value uint64) {
	s.note(prometheus.GaugeValue, name, help, float64(value))
}

func (s sheet) seconds(name, help string, value time.Duration) {
	s.note(prometheus.GaugeValue, name+"_seconds", help, value.Seconds())
}

func (s sheet) counter(name, help string, value uint64) {
	s.note(prometheus.CounterValue, name+"_total", help, float64(value))
}

func (s sheet) byMethod(name, help string, counts map[string]uint64) {
	for method, count := range counts {
		s.with("method", method).counter(name, help, count)
	}
}

func (s sheet) served(calls *wire.Tally) {
	s.byMethod("served_calls", `Calls that this server has received. Methods that no client calls are "other".`, calls.ByName())
}

func (s sheet) flag(name, help string, is bool) {
	var value uint64
	if is {
		value = 1
	}
	s.gauge(name, help, value)
}
