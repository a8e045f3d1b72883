package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestFlagsTakeOrdinarySpellings(t *testing.T) {
	const refused = "refused"
	for _, c := range []struct{ flag, typed, want string }{
		{"number", "030", "30"}, {"number", " 09\r\n", "9"}, {"number", "000", "0"}, {"number", "-010", "-10"}, {"number", "+7", "7"},
		{"number", "0x10", refused}, {"number", "1 0", refused}, {"number", "", refused},
		{"list", "a:1, b:1 ,c:1,", "[a:1,b:1,c:1]"}, {"list", "a:1\r\nb:1\r\n", "[a:1,b:1]"},
		{"time", " 1D 12H ", "36h0m0s"}, {"time", "90 s", "1m30s"}, {"time", "1M", refused}, {"time", "1 2h", refused},
	} {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags.Int("number", 0, "")
		flags.StringSlice("list", nil, "")
		flags.Duration("time", 0, "")
		flags.VisitAll(acceptSpellings)
		got := refused
		if flags.Set(c.flag, c.typed) == nil {
			got = flags.Lookup(c.flag).Value.String()
		}
		if got != c.want {
			t.Errorf("--%s %q is %s, want %s", c.flag, c.typed, got, c.want)
		}
		if help := flags.FlagUsages(); strings.Contains(help, "default") {
			t.Fatalf("the help shows an empty default:\n%s", help)
		}
	}
}

func TestNoFlagReadsOctal(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Set("030") == nil && strings.Contains(flag.Value.String(), "24") {
				t.Errorf("%s --%s 030 is %s", cmd.CommandPath(), flag.Name, flag.Value)
			}
		})
		for _, below := range cmd.Commands() {
			visit(below)
		}
	}
	visit(newRoot())
}
