package stores

import (
	"fmt"
	"testing"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

func TestSmallReadsShareFewProxiesInAllDomainsAndLargeOnesUseAllStores(t *testing.T) {
	const stores, domains, clients = 600, 32, 4000
	cluster := &pb.MapChange{Position: 1}
	for id := range uint32(stores) {
		cluster.Stores = append(cluster.Stores, &pb.Store{Id: id + 1, Domain: fmt.Sprint("rack", id%domains)})
	}
	small, large, racks := map[uint32]bool{}, map[uint32]bool{}, map[string]bool{}
	p := NewPool(t.Context(), nil, nil, nil, 0)
	p.Update(cluster, 0)
	for p.seed = range uint64(clients) {
		proxy, _ := p.proxy(p.current.Load(), false)
		small[proxy.Id], racks[proxy.Domain] = true, true
		proxy, _ = p.proxy(p.current.Load(), true)
		large[proxy.Id] = true
	}
	if len(small) != maxSmallProxies || len(racks) != domains || len(large) < stores*9/10 {
		t.Errorf("small reads use %d proxies in %d domains, and large ones %d", len(small), len(racks), len(large))
	}
}
