package cli

import (
	"slices"
	"testing"
)

func TestTheMetasAreReadAsSystemdReadsThem(t *testing.T) {
	for text, want := range map[string][]string{
		"#METAS=a:1\nHOST=a\n":               nil,
		"METAS=old:1\nMETAS=a:1,b:2\n":       {"a:1", "b:2"},
		" METAS = \"a:1, b:2\"\r\nHOST=a\n":  {"a:1", "b:2"},
		"METAS=a:1,\\\nb:2\nHOST=a\n":        {"a:1", "b:2"},
		"METAS=a:\\\r\n1\r\n":                {"a:1"},
		"METAS=\"a:1,\n  b:2\"\nHOST=a\n":    {"a:1", "b:2"},
		"METAS=a:1\nNOTE='was\nMETAS=b:2'\n": {"a:1"},
		"; it's\nMETAS=a:1\n# it's\n":        {"a:1"},
	} {
		if got := metasIn(text); !slices.Equal(got, want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}
