package local

import "testing"

func TestPortsStayBelowThoseOfOutgoingConnections(t *testing.T) {
	for outgoing, want := range map[string]int{"32768\t60999\n": 32768, "16384\t32767\n": 16384, "1024\t65535\n": usualEnd, "": usualEnd} {
		if got := endPort([]byte(outgoing)); got != want {
			t.Errorf("with outgoing ports %q ours end at %d, want %d", outgoing, got, want)
		}
	}
}
