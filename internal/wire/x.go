package wire

import "context"

func (m Method[Q, R]) CallAll(ctx context.Context, n *Node, a []string, q *Q) (out []*R) {
	message, _ := encode(q)
	for _, r := range n.network.(interface {
		CallAll(context.Context, []string, Request) []Reply
	}).CallAll(ctx, a, Request{Method: m.ID, Cluster: n.Cluster(), Message: message}) {
		reply, _ := decode[R](r.Message)
		out = append(out, reply)
	}
	return
}
