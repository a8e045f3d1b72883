package placement

import "testing"

func TestUsableSpaceLeavesOutWhatOnlyOneDomainHas(t *testing.T) {
	type free = map[string][]uint64
	for _, c := range []struct {
		free free
		want uint64
	}{
		{nil, 0},
		{free{"a": {90}, "b": {90}, "c": {90}, "d": {90}}, 120},
		{free{"a": {900, 900, 900}, "b": {0}, "c": {0}}, 0},
		{free{"a": {900, 900}, "b": {60}, "c": {30}}, 30},
		{free{"a": {900, 900}, "b": {30}}, 30},
		{free{"a": {900, 60, 30, 30}}, 60},
		{free{"a": {90}, "b": {90}}, 60},
	} {
		if got := usableAcross(uint64(len(c.free)), c.free); got != c.want {
			t.Errorf("%v has room for %d, want %d", c.free, got, c.want)
		}
	}
}
