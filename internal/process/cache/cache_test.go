package cache

import (
	"errors"
	"testing"
)

func TestTheLeastRecentlyUsedGoesAndFailuresAreNotKept(t *testing.T) {
	c := New[int, []byte](2 * (100 + entryCost))
	put := func(number int, err error) {
		piece, isNew := c.Claim(number)
		if again, twice := c.Claim(piece.Key); !isNew || twice || again != piece {
			t.Fatalf("version %d is not fetched exactly once", number)
		}
		c.Fill(piece, make([]byte, 100), 100, err)
	}
	put(1, nil)
	put(2, errors.New("no answer"))
	put(2, nil)
	c.Find(1)
	put(3, nil)
	if c.Find(1) == nil || c.Find(2) != nil || c.Bytes() != c.limit {
		t.Errorf("the cache holds %d bytes: %v", c.Bytes(), c.pieces)
	}
}
