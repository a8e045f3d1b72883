package sim

import (
	"context"

	"github.com/realmfs/realmfs/internal/lab/sim/simdisk"
	"github.com/realmfs/realmfs/internal/lab/sim/simnet"
)

// Machine is a server's machine that has been taken off the network, and runs on.
type Machine struct {
	server  *Server
	socket  *simnet.Node
	disk    *simdisk.Disk
	stop    context.CancelFunc
	stopped chan struct{}
}

// Unplug leaves the server's address to a machine with an empty disk, which is not started.
// It returns nil if the server is not running. The caller must Plug the machine in before the test ends.
func (s *Server) Unplug() *Machine {
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	if s.stop == nil {
		return nil
	}
	m := &Machine{s, s.cluster.Net.Unplug(s.Name), s.disk, s.stop, s.stopped}
	s.disk, s.stop = simdisk.New(DiskCapacity), nil
	return m
}

// Plug kills whatever has the machine's address, and connects it again, with the process that it had.
func (m *Machine) Plug() {
	s := m.server
	s.cluster.mu.Lock()
	defer s.cluster.mu.Unlock()
	s.halt(simnet.Silent)
	s.disk, s.stop, s.stopped = m.disk, m.stop, m.stopped
	m.socket.Plug()
}
