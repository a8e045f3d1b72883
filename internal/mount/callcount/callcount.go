// Package callcount has the kernel count the system calls that each thread of the machine begins. FUSE does not say
// where a call begins, but two requests of a thread are of one call if the count has not changed between them.
//
// A BPF program on the raw tracepoint sys_enter does the counting. It reads no arguments, and no other tracer can filter
// what it gets. All mounts of a machine share one such program, which goes with the last of them. Nothing survives a crash.
// journal/counting-system-calls.md has the reasons and the cost.
package callcount

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

const (
	// slots is the number of counts. Threads whose ids differ by a multiple share one, which only makes it change more often.
	slots = 1 << 16
	// slotBytes gives each count a cache line.
	slotBytes = 64
	// SharedName is that of the mounts' program. It must change with the layout of the counts, since two releases can meet.
	SharedName = "realmfs_calls_1"
)

// Counter reads the counts. It is safe for concurrent use.
type Counter struct {
	link    link.Link // The kernel counts while any process has this open.
	program *ebpf.Program
	counts  *ebpf.Memory
}

// Open joins the counter that has a name, or starts it. That takes Linux 5.8, root's capabilities and the host's pid namespace.
func Open(name string) (*Counter, error) {
	const hostNamespace = 0xEFFFFFFC // PROC_PID_INIT_INO
	var namespace unix.Stat_t
	if err := unix.Stat("/proc/self/ns/pid", &namespace); err != nil || namespace.Ino != hostNamespace {
		return nil, errors.New("this process is not in the host's pid namespace, by whose thread ids the kernel counts")
	}
	c, err := join(name)
	if c == nil && err == nil {
		c, err = start(name)
	}
	if err != nil {
		return nil, fmt.Errorf("BPF: %w", err)
	}
	return c, nil
}

// start returns the oldest counter with the name, so that mounts which start at the same moment end up with one.
func start(name string) (*Counter, error) {
	counts, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: slotBytes, MaxEntries: slots, Flags: unix.BPF_F_MMAPABLE})
	if err != nil {
		return nil, err
	}
	defer counts.Close()
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: name, Type: ebpf.RawTracepoint, Instructions: instructions(counts), License: "Apache-2.0"})
	if err != nil {
		return nil, err
	}
	defer program.Close()
	attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: "sys_enter", Program: program})
	if err != nil {
		return nil, err
	}
	defer attached.Close()
	c, err := join(name)
	if c == nil && err == nil {
		err = errors.New("the kernel does not list the program that it has attached")
	}
	return c, err
}

// instructions adds 1 to the present thread's count.
func instructions(counts *ebpf.Map) asm.Instructions {
	const key = -4 // On the stack.
	return asm.Instructions{
		asm.FnGetCurrentPidTgid.Call(),
		asm.And.Imm(asm.R0, slots-1),
		asm.StoreMem(asm.RFP, key, asm.R0, asm.Word),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, key),
		asm.LoadMapPtr(asm.R1, counts.FD()),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, "end"), // Every key is there, but the verifier demands this.
		asm.Mov.Imm(asm.R1, 1),
		asm.StoreXAdd(asm.R0, asm.R1, asm.DWord),
		asm.Mov.Imm(asm.R0, 0).WithSymbol("end"),
		asm.Return(),
	}
}

// join returns the oldest counter with a name, or nil. Only root can attach to a tracepoint, so the name can be believed.
func join(name string) (c *Counter, err error) {
	const maxTries, pause = 100, 10 * time.Millisecond
	for range maxTries {
		// The search stops at a link that another process is just attaching.
		if c, err = search(name); !errors.Is(err, unix.EAGAIN) {
			break
		}
		time.Sleep(pause)
	}
	return c, err
}

func search(name string) (*Counter, error) {
	links := new(link.Iterator)
	defer links.Close()
	for links.Next() {
		info, err := links.Link.Info()
		if err != nil || info.Type != link.RawTracepointType {
			continue
		}
		program, err := ebpf.NewProgramFromID(info.Program)
		if err != nil {
			return nil, err
		}
		counts, err := countsOf(program, name)
		if counts != nil {
			return &Counter{links.Take(), program, counts}, nil
		} else if _ = program.Close(); err != nil {
			return nil, err
		}
	}
	return nil, links.Err()
}

// countsOf returns nil for a program that has another name.
func countsOf(program *ebpf.Program, name string) (*ebpf.Memory, error) {
	info, err := program.Info()
	if err != nil {
		return nil, err
	}
	ids, _ := info.MapIDs()
	if info.Name != name || len(ids) != 1 {
		return nil, nil
	}
	array, err := ebpf.NewMapFromID(ids[0])
	if err != nil {
		return nil, err
	}
	defer array.Close()
	return array.Memory()
}

// Count returns a number that grows whenever a thread begins a system call, and sometimes for other reasons.
// A nil Counter knows none. The number says nothing about the kernel's own threads, which make no calls.
func (c *Counter) Count(thread uint32) (count uint64, known bool) {
	if c == nil {
		return 0, false
	}
	// The kernel skips a program that is already running on the same processor. Such a call may have been this thread's.
	stats, err := c.program.Stats()
	var slot [8]byte
	if err == nil {
		_, err = c.counts.ReadAt(slot[:], int64(thread%slots*slotBytes))
	}
	if err != nil {
		return 0, false
	}
	return binary.NativeEndian.Uint64(slot[:]) + stats.RecursionMisses, true
}

// Close must follow the last Count.
func (c *Counter) Close() error { return errors.Join(c.link.Close(), c.program.Close()) }
