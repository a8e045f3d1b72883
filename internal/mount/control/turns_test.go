package control

import (
	"testing"
	"testing/synctest"
)

func TestACommandWaitsForAFreeFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var desk Desk
		for token := range uint64(maxFolders + 1) {
			offer := func() (message, error) { return visitor(1).send(&desk, message{Operation: opOffer, Token: token}) }
			if _, err := inTurn(offer); err != nil {
				t.Fatalf("offer %d gives %v", token, err)
			}
		}
	})
}
