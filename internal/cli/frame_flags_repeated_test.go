package cli

import (
	"testing"

	"github.com/spf13/pflag"
)

func TestRepeatedRangesAreJoined(t *testing.T) {
	var review reviewFlags
	var delivered string
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	review.addTo(flags, "")
	addFramesFlag(flags, &delivered, "")
	if err := flags.Parse([]string{"--range", "1-3", "--range", "10-14x2", "--frames", "1-3", "--frames", "7"}); err != nil {
		t.Fatal(err)
	}
	if got := review.wanted.String(); got != "1-3,10-14x2" || delivered != "1-3,7" {
		t.Errorf("--range is %s, and --frames %s", got, delivered)
	}
}
