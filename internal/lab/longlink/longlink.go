// Package longlink puts a long link between processes that share the loopback device of a network
// namespace. It delays IP packets in a TUN device, so TCP meets the delay as it would on a real link,
// and the kernel needs no netem. It changes the namespace's routing, so that must be the caller's own.
package longlink

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Config describes a link. It carries the connections that processes at the site make to servers at home.
type Config struct {
	SiteGroups     []uint32 // The group ids under which the site's processes run.
	HomePorts      []uint16
	RoundTrip      time.Duration
	BytesPerSecond int // In each direction, or 0 for no limit.
}

const (
	packetBytes = 9000
	// queuePackets is far more than a router's queue, so that only the senders limit the wait.
	queuePackets = 1 << 14
)

// routing sends marked packets into the device, and accepts them when they come back out of it.
const routing = `set -e
echo 1 > /proc/sys/net/ipv4/conf/longlink/route_localnet
echo 1 > /proc/sys/net/ipv4/conf/longlink/accept_local
echo 0 > /proc/sys/net/ipv4/conf/longlink/rp_filter
echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter
ip link set longlink mtu %[1]d txqueuelen 16384 up
ip link set lo mtu %[1]d
ip route add default dev longlink table 70
ip rule add priority 1 fwmark 70 table 70
ip rule add priority 2 table local
ip rule del priority 0
nft -f - <<END
table ip longlink {
	set crossing { type inet_service . inet_service; flags dynamic; size 1000000; }
	chain sent { type route hook output priority 10;
		tcp flags == syn delete @crossing { tcp sport . tcp dport }
		tcp flags == syn meta skgid { %[2]s } tcp dport { %[3]s } add @crossing { tcp sport . tcp dport }
		tcp sport . tcp dport @crossing meta mark set 70
		tcp dport . tcp sport @crossing meta mark set 70
	}
}
END`

// Link is a running link.
type Link struct {
	ToHome, ToSite atomic.Int64 // The bytes that it has taken, with their headers.

	config  Config
	device  *os.File
	running sync.WaitGroup
}

// Start sets up the link. A namespace can have only one in its life.
func Start(config Config) (*Link, error) {
	device, err := openDevice()
	if err != nil {
		return nil, fmt.Errorf("making a TUN device: %w", err)
	}
	script := fmt.Sprintf(routing, packetBytes, list(config.SiteGroups), list(config.HomePorts))
	if output, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		device.Close()
		return nil, fmt.Errorf("routing packets over the link: %w: %s", err, output)
	}
	l := &Link{config: config, device: device}
	l.running.Go(l.receive)
	return l, nil
}

// Close cuts the link for good.
func (l *Link) Close() error {
	defer l.running.Wait()
	return l.device.Close()
}

func openDevice() (*os.File, error) {
	request, err := unix.NewIfreq("longlink")
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), "longlink"), nil
}

func list[N uint16 | uint32](numbers []N) string {
	var words []string
	for _, n := range numbers {
		words = append(words, strconv.Itoa(int(n)))
	}
	return strings.Join(words, ", ")
}

type packet struct {
	data    []byte
	arrives time.Time
}

// direction is one half of the link.
type direction struct {
	queue chan packet
	bytes *atomic.Int64
	free  time.Time // When it has sent what it has taken.
}

func (l *Link) newDirection(bytes *atomic.Int64) *direction {
	d := &direction{queue: make(chan packet, queuePackets), bytes: bytes}
	l.running.Go(func() {
		for p := range d.queue {
			time.Sleep(time.Until(p.arrives))
			_, _ = l.device.Write(p.data) // A link may lose packets.
		}
	})
	return d
}

func (l *Link) receive() {
	toHome, toSite := l.newDirection(&l.ToHome), l.newDirection(&l.ToSite)
	defer close(toHome.queue)
	defer close(toSite.queue)
	for buffer := make([]byte, packetBytes); ; {
		n, err := l.device.Read(buffer)
		if err != nil {
			return
		}
		d, tcp := toSite, buffer[4*(buffer[0]&0xf):]
		if slices.Contains(l.config.HomePorts, binary.BigEndian.Uint16(tcp[2:])) {
			d = toHome
		}
		if len(d.queue) == cap(d.queue) {
			continue
		}
		if now := time.Now(); d.free.Before(now) {
			d.free = now
		}
		if l.config.BytesPerSecond > 0 {
			d.free = d.free.Add(time.Duration(n) * time.Second / time.Duration(l.config.BytesPerSecond))
		}
		d.bytes.Add(int64(n))
		d.queue <- packet{bytes.Clone(buffer[:n]), d.free.Add(l.config.RoundTrip / 2)}
	}
}
