package take

import (
	"fmt"
	"strings"
	"testing"
)

func TestOrdinarySpellingsOfAnOutput(t *testing.T) {
	for text, want := range map[string]string{
		"\ufeff r/b.####.exr\r\n": "r/b.####.exr", "step = r/b.$F4.exr": "r/b.####.exr", "r/b.${F4}.exr": "r/b.####.exr",
		"r/b.$F.exr": "r/b.#.exr", "r/b.%d.exr": "r/b.#.exr", "/farm/$shot/r/b.%04d.exr": "r/b.####.exr", "50% grey/b 1-3.#.exr": "50% grey/b 1-3.#.exr",
	} {
		if got, err := ParseOutput(text, "/farm/$shot"); err != nil || got.Pattern != want {
			t.Errorf("%q gives %q, %v", text, got.Pattern, err)
		}
	}
}

func TestWhatIsLeftUnexpandedInAnOutputIsNamed(t *testing.T) {
	for text, cause := range map[string]string{
		"$HIP/r/b.$F4.exr": "$HIP", "r/${OS}.#.exr": "${OS}", "r/$FILE.#.exr": "$FILE", `r\b.#.exr`: `\`, "r/%V/b.#.exr": "%V",
		"r/<UDIM>.#.exr": "<UDIM>", "r/b.[####].exr": "[####]", "~/r/b.#.exr": "~/", "r/b.#.exr 1-3": " 1-3",
	} {
		if _, err := ParseOutput(text); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("has %q", cause)) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
