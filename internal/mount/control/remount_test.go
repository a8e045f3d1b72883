package control

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAKilledCommandHoldsUpARemountOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var desk Desk
		if err := desk.work(folderKey{1, 1}, message{Operation: opOffer}, &message{}, visitor(1)); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(abandonedAfter / 2); desk.IsIdle() {
			t.Error("a remount would lose the offer of a clone that is under way")
		}
		if time.Sleep(abandonedAfter / 2); !desk.IsIdle() {
			t.Error("an abandoned offer still holds up a remount")
		}
	})
}
