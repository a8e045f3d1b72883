// Package share counts what sessions make a server hold between their calls.
//
// Sessions cost nothing, so a bound must be for their credential. But a whole farm shares one,
// and one of its machines must not leave the others with nothing. So each session has a few
// things of its own, and only what it holds beyond those comes out of its credential's common
// stock. The timeline bounds the sessions of a credential, and thereby the sum.
//
// A Ledger is a function of what is held, so it is never stored, and may decide a replicated command.
package share

import (
	"maps"

	"github.com/realmfs/realmfs/internal/realm"
)

// smallMap is how many entries the smallest map has room for.
const smallMap = 8

// Ledger counts things of one kind. It needs only its limits, and is not safe for concurrent use.
type Ledger struct {
	Own    int // For each session.
	Common int // For each credential.

	accounts map[realm.Session]account
	drawn    map[uint64]int // From the common stock, by the credential's serial.
}

type account struct {
	credential uint64
	held       int
	peak       Peak
}

// HasRoom reports whether a session may hold one more. Without TLS the credential is 0, and has no bound.
func (l *Ledger) HasRoom(id realm.Session, credential uint64) bool {
	return credential == 0 || l.accounts[id].held < l.Own || l.drawn[credential] < l.Common
}

// Held returns how many a session holds.
func (l *Ledger) Held(id realm.Session) int { return l.accounts[id].held }

// Drawn returns how much of a credential's common stock is in use.
func (l *Ledger) Drawn(credential uint64) int { return l.drawn[credential] }

// Note sets how many a session holds. It reports whether the session's maps should be Repacked.
func (l *Ledger) Note(id realm.Session, credential uint64, held int) (shrunk bool) {
	if l.accounts == nil {
		l.accounts, l.drawn = map[realm.Session]account{}, map[uint64]int{}
	}
	a := l.accounts[id]
	l.draw(a.credential, -max(0, a.held-l.Own))
	l.draw(credential, max(0, held-l.Own))
	a.credential, a.held, shrunk = credential, held, a.peak.Shrunk(held)
	if held == 0 {
		delete(l.accounts, id)
	} else {
		l.accounts[id] = a
	}
	return shrunk
}

func (l *Ledger) draw(credential uint64, count int) {
	if count == 0 || credential == 0 {
		return
	}
	if l.drawn[credential] += count; l.drawn[credential] == 0 {
		delete(l.drawn, credential)
	}
}

// Peak is the most entries that a map has had. Go never gives their memory back, so
// sessions could fill and empty their maps in turn, and each stay within its bound.
type Peak int

// Shrunk must be told of each change of size. It reports whether the map should be Repacked now.
func (p *Peak) Shrunk(size int) bool {
	if *p > smallMap && size < int(*p)/2 {
		*p = Peak(size)
		return true
	}
	*p = max(*p, Peak(size))
	return false
}

// Repacked returns a copy of a map that takes no more memory than its entries need.
func Repacked[K comparable, V any](m map[K]V) map[K]V {
	fresh := make(map[K]V, len(m))
	maps.Copy(fresh, m)
	return fresh
}
