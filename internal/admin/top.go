package admin

import (
	"context"

	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

// Rates is the work of the last few seconds.
type Rates struct {
	Calls        float64 `json:"calls_per_second"`
	ReadBytes    float64 `json:"read_bytes_per_second"`
	WrittenBytes float64 `json:"written_bytes_per_second"`
}

// BusyClient is one session's work.
type BusyClient struct {
	Session uint64 `json:"session"`
	Name    string `json:"name"`
	// BusiestDir is empty if it is not known, or is outside the credential's subtrees.
	BusiestDir string `json:"busiest_dir"`
	Rates
}

// BusyDir is the work in one directory, without that in its subdirectories.
type BusyDir struct {
	Path    string `json:"path"`
	Clients uint32 `json:"clients"`
	Rates
}

// TopReport has the busiest clients and directories, in order.
type TopReport struct {
	Total          Rates        `json:"total"`
	Sessions       uint32       `json:"sessions"`
	ActiveSessions uint32       `json:"active_sessions"`
	Clients        []BusyClient `json:"clients"`
	Dirs           []BusyDir    `json:"dirs"`
}

// TopOptions say how to rank, and how many of each to list.
type TopOptions struct {
	Limit   int // At most wire.MaxTop.
	ByBytes bool
}

// Top asks the timeline who is busy, and where.
func Top(ctx context.Context, network wire.Network, metas []string, options TopOptions) (*TopReport, error) {
	router, err := connect(ctx, network, metas)
	if err != nil {
		return nil, err
	}
	return TopThrough(ctx, router, options)
}

// TopThrough is Top for a caller that is connected already.
func TopThrough(ctx context.Context, router *wire.Router, options TopOptions) (*TopReport, error) {
	reply, err := ask(ctx, router, wire.Top, realm.Timeline, &pb.TopRequest{Limit: uint32(options.Limit), ByBytes: options.ByBytes})
	if err != nil {
		return nil, err
	}
	rates := func(r *pb.TopReply_Rates) Rates { return Rates{r.GetCalls(), r.GetReadBytes(), r.GetWrittenBytes()} }
	report := &TopReport{rates(reply.Total), reply.Sessions, reply.ActiveSessions, []BusyClient{}, []BusyDir{}}
	for _, client := range reply.Clients {
		report.Clients = append(report.Clients, BusyClient{client.Session, client.Name, string(client.BusiestPath), rates(client.Rates)})
	}
	for _, dir := range reply.Dirs {
		report.Dirs = append(report.Dirs, BusyDir{string(dir.Path), dir.Clients, rates(dir.Rates)})
	}
	return report, nil
}
