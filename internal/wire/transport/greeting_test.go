package transport

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/internal/level"
)

func TestEndsConnectIfTheirLevelsOverlap(t *testing.T) {
	const low, high = byte(level.Lowest), byte(level.Highest)
	for theirs, overlap := range map[[2]byte]bool{
		{low, high}: true, {high, high + 1}: true, {low - 1, low}: true,
		{high + 1, high + 2}: false, {low - 1, low - 1}: false, {high + 1, low - 1}: false,
	} {
		err := readGreeting(bytes.NewReader(append([]byte(magic), Version, theirs[0], theirs[1])), 0)
		if overlap && err != nil || !overlap && !errors.Is(err, errProtocol) {
			t.Errorf("the levels %v give %v", theirs, err)
		}
	}
	if err := readGreeting(strings.NewReader(magic+"\x07"), 0); err == nil || !strings.Contains(err.Error(), "speaks version 7") {
		t.Errorf("a release that sends no levels gets %v", err)
	}
}
