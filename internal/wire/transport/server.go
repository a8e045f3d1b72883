package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/realmfs/realmfs/internal/wire"
)

const (
	// callsPerConnection makes one busy caller wait instead of crowding others out.
	callsPerConnection = 1024
	// laneBudget bounds the memory of the calls that a server is handling on one
	// lane. Beyond it calls are turned away, not queued: handlers call each
	// other's nodes, so two full queues could wait for each other for good.
	laneBudget = 512 << 20
	// callCost is about a goroutine's stack. bulkCallCost stands for a read's reply.
	callCost     = 8 << 10
	bulkCallCost = 256 << 10
	// workers keep their grown stacks from call to call. When all are busy, a
	// call gets a new goroutine.
	workers = 16
)

type server struct {
	handler wire.Handler
	used    [wire.Bulk + 1]atomic.Int64 // Of laneBudget, by lane.
}

// Listen implements wire.Network.
func (n *Network) Listen(address string, handler wire.Handler) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	rpc := grpc.NewServer(
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(maxFrame),
		grpc.MaxHeaderListSize(8<<10),
		grpc.MaxConcurrentStreams(callsPerConnection),
		grpc.NumStreamWorkers(workers),
		grpc.WaitForHandlers(true),
		grpc.ConnectionTimeout(deadAfter),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 3 * pingEvery, Timeout: deadAfter}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingEvery / 2, PermitWithoutStream: true}),
		grpc.StaticStreamWindowSize(window),
		grpc.StaticConnWindowSize(window),
		grpc.ReadBufferSize(socketBuffer),
		grpc.WriteBufferSize(socketBuffer),
		experimental.BufferPool(&buffers),
	)
	s := &server{handler: handler}
	rpc.RegisterService(&grpc.ServiceDesc{
		ServiceName: service,
		Methods:     []grpc.MethodDesc{{MethodName: method, Handler: s.serve}},
	}, nil)
	var serving sync.WaitGroup
	serving.Go(func() { _ = rpc.Serve(listener) }) // It rides out errors of accept until it is stopped.
	return func() { rpc.Stop(); serving.Wait() }, nil
}

func (s *server) serve(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var call incoming
	if err := decode(&call); err != nil {
		return nil, err
	}
	defer call.release()
	if call.invalid != nil {
		reply := refusal(call.invalid)
		return &reply, nil
	}
	cost := int64(callCost + len(call.Message) + total(call.Bulk))
	if call.Lane == wire.Bulk {
		cost = max(cost, bulkCallCost)
	}
	used := &s.used[call.Lane]
	defer used.Add(-cost)
	if used.Add(cost) > laneBudget {
		return nil, status.Error(codes.ResourceExhausted, "it is overloaded")
	}
	reply := s.handler(ctx, call.Request)
	if err := checkSizes(len(reply.Message), len(reply.Bulk)); err != nil {
		reply = refusal(err)
	}
	return &reply, nil
}
