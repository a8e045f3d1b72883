// Package sockets asks the kernel which user of this machine is at the other end of a TCP connection.
// It keeps no state.
package sockets

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

var (
	// ErrOtherUser means that the socket belongs neither to root nor to this process's user.
	ErrOtherUser = errors.New("it belongs to another user of this machine")
	// ErrNoSocket means that the socket has been closed, or is not in this network namespace.
	ErrNoSocket = errors.New("its socket is not open on this machine")
)

// CheckCaller returns nil if root or this process's user has made a connection.
func CheckCaller(caller, listener netip.AddrPort) error {
	return check(caller, listener, false)
}

// CheckListener returns nil if root or this process's user listens at an address.
func CheckListener(listener netip.AddrPort) error {
	// Where no connection matches, the kernel answers with the listener.
	return check(listener, netip.AddrPortFrom(listener.Addr(), 0), true)
}

// check demands an inode, since the kernel calls a socket root's once its process has closed it.
// One that has only stopped sending keeps its inode and its owner.
func check(local, remote netip.AddrPort, listening bool) error {
	found, err := lookUp(local, remote)
	switch {
	case errors.Is(err, unix.ENOENT), err == nil && (found.Inode == 0 || (found.State == unix.BPF_TCP_LISTEN) != listening):
		return ErrNoSocket
	case err != nil:
		return fmt.Errorf("the kernel does not tell who owns its socket: %w", err)
	case found.UID != 0 && int(found.UID) != os.Geteuid():
		return ErrOtherUser
	}
	return nil
}

// socketID, request and answer are inet_diag_sockid, inet_diag_req_v2 and inet_diag_msg of sock_diag(7).
type socketID struct {
	LocalPort, RemotePort [2]byte // In the network's byte order.
	Local, Remote         [16]byte
	Interface             uint32
	Cookie                uint64
}

type request struct {
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

type answer struct {
	Family, State uint8
	_             [2]byte
	ID            socketID
	_             [3]uint32
	UID, Inode    uint32
}

// lookUp asks for one socket, which unlike reading /proc/net/tcp takes no longer among thousands.
func lookUp(local, remote netip.AddrPort) (found answer, _ error) {
	asked := request{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: 1<<32 - 1, ID: socketID{Cookie: 1<<64 - 1}}
	if local.Addr().Unmap().Is4() {
		asked.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(asked.ID.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(asked.ID.RemotePort[:], remote.Port())
	copy(asked.ID.Local[:], local.Addr().Unmap().AsSlice())
	copy(asked.ID.Remote[:], remote.Addr().Unmap().AsSlice())
	data, err := binary.Append(nil, binary.NativeEndian, asked)
	if err != nil {
		return found, err
	}

	kernel, err := netlink.Dial(unix.NETLINK_SOCK_DIAG, nil)
	if err != nil {
		return found, err
	}
	defer kernel.Close()
	replies, err := kernel.Execute(netlink.Message{Header: netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request}, Data: data})
	if err != nil {
		return found, err
	}
	if len(replies) != 1 {
		return found, fmt.Errorf("it has sent %d answers", len(replies))
	}
	_, err = binary.Decode(replies[0].Data, binary.NativeEndian, &found)
	return found, err
}
