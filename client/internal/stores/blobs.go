package stores

import (
	"context"
	"errors"
	"time"

	"github.com/realmfs/realmfs/internal/wire"
	"github.com/realmfs/realmfs/internal/wire/pb"
	"github.com/realmfs/realmfs/internal/wire/warrant"
)

// blobTries is how many stores are asked for a blob. Any store can give any.
const blobTries = 2

var errNoBlobStore = errors.New("no store is up")

// ReadBlob returns a blob or a pointer, which the caller must check. An error that is a refusal is the shard's.
func (p *Pool) ReadBlob(ctx context.Context, request *pb.BlobRequest) (data []byte, err error) {
	err = errNoBlobStore
	for range blobTries {
		store := p.blobStore(warrant.NameOf(request))
		if store == nil {
			break
		}
		data, err = wire.AwaitBlob(ctx, p.node, store.Address, request, max(p.proxyLimit()-wire.BlobPoll, p.launching()))
		if err == nil || ctx.Err() != nil || wire.Is(err, pb.Failure_REFUSED) {
			break
		}
		p.mu.Lock()
		p.noBlobs[store.Id] = time.Now().Add(suspectFor)
		p.mu.Unlock()
	}
	return data, err
}

// blobStore returns the name's home, or among many stores the client's proxy, to which it will have a connection anyway.
func (p *Pool) blobStore(name warrant.BlobName) *pb.Store {
	v, now := p.current.Load(), time.Now()
	var proxy *pb.Store
	number := name.Number()
	if v.manyStores() {
		proxy, _ = p.proxy(v)
		number = p.seed // In place of a proxy that has failed, each client keeps to one other store.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	usable := func(id uint32) bool { return p.working(v, id, now) && !now.Before(p.noBlobs[id]) }
	if proxy != nil && usable(proxy.Id) {
		return proxy
	}
	return v.Home(number, usable)
}
