package client

import "testing"

func TestReadLeasesAreTakenOnlyAtTheOperatorsWord(t *testing.T) {
	for _, c := range []struct {
		name     string
		config   Config
		variable string
		want     bool
	}{
		{name: "the default"},
		{name: "the option", config: Config{ReadLeases: true}, want: true},
		{name: "the variable", variable: "1", want: true},
		{name: "the variable off", config: Config{ReadLeases: true}, variable: "0"},
		{name: "refused", config: Config{NoReadLeases: true, ReadLeases: true}, variable: "1"},
	} {
		t.Setenv(ReadLeasesVariable, c.variable)
		if got := c.config.takesReadLeases(); got != c.want {
			t.Errorf("%s: takes read leases is %v", c.name, got)
		}
	}
}
