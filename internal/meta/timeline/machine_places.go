package timeline

import (
	"net/netip"

	"github.com/realmfs/realmfs/internal/realm"
)

const (
	placesPerMachine    = 16
	placesPerCredential = maxSessions // One machine may have many addresses.
)

// placeAccount is a credential on one machine. Without an address it is the whole credential.
type placeAccount struct {
	serial  uint64
	address netip.Addr
}

// machinePlaces counts the stuck clients beyond their credentials' shares. The zero value is ready.
type machinePlaces struct {
	taken map[realm.Session]placeAccount
	count map[placeAccount]int
}

// take reports whether there was a place.
func (p *machinePlaces) take(id realm.Session, serial uint64, address netip.Addr) bool {
	own, all := placeAccount{serial, address}, placeAccount{serial: serial}
	if own == all || p.count[own] >= placesPerMachine || p.count[all] >= placesPerCredential {
		return false
	}
	if p.taken == nil {
		p.taken, p.count = map[realm.Session]placeAccount{}, map[placeAccount]int{}
	}
	p.taken[id] = own
	p.count[own]++
	p.count[all]++
	return true
}

// free also takes a session that has no place.
func (p *machinePlaces) free(id realm.Session) {
	own, found := p.taken[id]
	if !found {
		return
	}
	delete(p.taken, id)
	for _, account := range []placeAccount{own, {serial: own.serial}} {
		if p.count[account]--; p.count[account] == 0 {
			delete(p.count, account)
		}
	}
}
