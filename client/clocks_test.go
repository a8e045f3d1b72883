package client

import (
	"testing"
	"testing/fstest"
)

func TestReadLeasesAreTakenOnlyWhereClocksRunThroughAPause(t *testing.T) {
	machine := func(cpuinfo string) fstest.MapFS { return fstest.MapFS{"proc/cpuinfo": {Data: []byte(cpuinfo)}} }
	metal, guest := machine("processor\t: 0\nflags\t\t: fpu tsc\n"), machine("processor\t: 0\nflags\t\t: fpu hypervisor tsc\n")
	xen := machine("flags\t\t: fpu tsc\n")
	xen["sys/hypervisor/type"] = &fstest.MapFile{Data: []byte("xen\n")}
	for _, c := range []struct {
		name     string
		root     fstest.MapFS
		config   Config
		variable string
		want     bool
	}{
		{name: "no hypervisor", root: metal, want: true},
		{name: "a guest", root: guest},
		{name: "a guest of Xen", root: xen},
		{name: "a processor that does not tell", root: machine("processor\t: 0\nFeatures\t: fp asimd\n")},
		{name: "no /proc"},
		{name: "a guest with the option", root: guest, config: Config{ReadLeases: true}, want: true},
		{name: "a guest with the variable", root: guest, variable: "1", want: true},
		{name: "a guest with the variable off", root: guest, variable: "0"},
		{name: "no hypervisor with the variable off", root: metal, config: Config{ReadLeases: true}, variable: "0"},
		{name: "refused", root: metal, config: Config{NoReadLeases: true, ReadLeases: true}, variable: "1"},
	} {
		t.Setenv(ReadLeasesVariable, c.variable)
		if got := c.config.takesReadLeases(c.root); got != c.want {
			t.Errorf("%s: takes read leases is %v", c.name, got)
		}
	}
}
