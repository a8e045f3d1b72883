package cli

import (
	"slices"
	"testing"
)

func TestTheMetasAreReadAsSystemdReadsThem(t *testing.T) {
	for text, want := range map[string][]string{
		"#METAS=a:1\nHOST=a\n":              nil,
		"METAS=old:1\nMETAS=a:1,b:2\n":      {"a:1", "b:2"},
		" METAS = \"a:1, b:2\"\r\nHOST=a\n": {"a:1", "b:2"},
	} {
		if got := metasIn(text); !slices.Equal(got, want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}
