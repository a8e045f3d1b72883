package transport
import ("os";"strings";"unsafe";"golang.org/x/sys/unix")
var huge, pop = strings.Contains(os.Getenv("X"),"huge"), strings.Contains(os.Getenv("X"),"pop")
func prepare(b []byte) {
 if len(b) < 1<<20 { return }
 p := uintptr(unsafe.Pointer(&b[0]))
 if huge { const m = 2<<20-1; unix.RawSyscall(unix.SYS_MADVISE, p&^m, (p+1<<20+m)&^m-p&^m, unix.MADV_HUGEPAGE) }
 if pop { unix.RawSyscall(unix.SYS_MADVISE, p, 1<<20, unix.MADV_POPULATE_WRITE) }
}
