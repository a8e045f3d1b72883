package main

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

//go:embed scheduler.go.txt
var scheduler string

// edit changes the one place in a file of the standard library where old
// stands. In with, "@" stands for old.
type edit struct{ file, old, with string }

// edits take away every choice that the runtime makes by chance or by the real clock.
var edits = []edit{
	// Who runs next.
	{"runtime/synctest.go", "\tgp.bubble = bubble\n", "@seededStart(gp)\n"},
	{"runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "@if seededPut(gp) { return };"},
	{"runtime/proc.go", "\t\tif t == h {\n\t\t\treturn nil, false\n", "if t == h {\nreturn seededGet(), false\n"},
	{"runtime/proc.go", "return head == tail && runnext == 0", "@ && !seededHasWork()"},
	{"runtime/proc.go", "func execute(gp *g, inheritTime bool) {", "@seededRun(gp);"},
	{"runtime/proc.go", "mp.waitunlockf = unlockf", "@; seededPark(gp, reason)"},
	{"runtime/proc.go", "func goexit0(gp *g) {", "@seededEndTurn(gp);"},
	{"runtime/proc.go", "func Gosched() {", "@if getg().bubble != nil { mcall(seededYield); return };"},
	{"runtime/coro.go", "setGNoWB(&mp.curg, gnext)", "@; seededRun(gnext)"},
	{"internal/sync/mutex.go", "func (m *Mutex) Lock() {", "@runtime_beforeLock();"},
	{"internal/sync/runtime.go", "func runtime_nanotime() int64", "@\n//go:linkname runtime_beforeLock\nfunc runtime_beforeLock()"},

	// Whoever waits for a file's lock gives up its turn, since the holder may need one.
	{"syscall/syscall_linux.go", "func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {", `@
		for trap == SYS_FLOCK && a2&LOCK_NB == 0 {
			if r1, r2, err = Syscall6(trap, a1, a2|LOCK_NB, a3, 0, 0, 0); err != EWOULDBLOCK {
				return
			}
			runtime.Gosched()
		}`},

	// Select, timers that are due together, maps and math/rand.
	{"runtime/select.go", "cheaprandn(", "seededBelow("},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(seededNext(&seeded.schedule))"},
	{"runtime/rand.go", "func rand() uint64 {", "@if true { return seededRand() };"},
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:]); @"},

	// crypto/rand, for the tests that do not seed it themselves.
	{"crypto/internal/sysrand/rand.go", "import (", `@ seeded "math/rand/v2";`},
	{"crypto/internal/sysrand/rand.go", "func Read(b []byte) {", "@if true { for i := range b { b[i] = byte(seeded.Uint32()) }; return };"},

	// A map with pointers for keys is in the order of their addresses, which vary.
	{"context/context.go", "children map[canceler]struct{} //", "born int; children map[canceler]int //"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.born++; p.children[child] = p.born"},
	{"context/context.go", "for child := range c.children {", `var inOrder []canceler
		for child := range c.children {
			i := len(inOrder)
			for inOrder = append(inOrder, child); i > 0 && c.children[inOrder[i-1]] > c.children[child]; i-- {
				inOrder[i-1], inOrder[i] = child, inOrder[i-1]
			}
		}
		for _, child := range inOrder {`},

	// A mutex is fair by the real clock, and a pool is emptied by the collector.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "@if b := getg().bubble; b != nil { return b.now };"},
	{"sync/pool.go", "func poolCleanup() {", "@if true { return };"},

	// Growing the stacks of short-lived goroutines took a sixth of the time.
	{"runtime/stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"},
	{"runtime/stack.go", "func gcComputeStartingStackSize() {", "@if true { return };"},

	// Time may pass while a goroutine waits for a mutex, so that a disk can be slow.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{",
		"@waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
}

// writeOverlay puts edited copies of the installed toolchain's files in dir, and
// returns the argument of go build -overlay. The toolchain itself is not touched.
func writeOverlay(dir string) (string, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("finding the toolchain: %w", err)
	}
	source := filepath.Join(strings.TrimSpace(string(root)), "src")
	files := map[string]string{"runtime/seeded.go": scheduler}
	for _, e := range edits {
		if _, ok := files[e.file]; !ok {
			text, err := os.ReadFile(filepath.Join(source, e.file))
			if err != nil {
				return "", err
			}
			files[e.file] = string(text)
		}
		if n := strings.Count(files[e.file], e.old); n != 1 {
			return "", fmt.Errorf("this toolchain's %s has %q %d times, not once: update the edits in overlay.go", e.file, e.old, n)
		}
		files[e.file] = strings.Replace(files[e.file], e.old, strings.ReplaceAll(e.with, "@", e.old), 1)
	}

	replace := map[string]string{}
	for name, text := range files {
		edited := filepath.Join(dir, strings.ReplaceAll(name, "/", "-"))
		if err := os.WriteFile(edited, []byte(text), 0o600); err != nil {
			return "", err
		}
		replace[filepath.Join(source, name)] = edited
	}
	index, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o600)
}
