package tuning

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestTheTableOfDescriptorsIsWidenedAndNoneStaysOpen(t *testing.T) {
	const count = 1024 // Within every usual limit.
	WidenDescriptorTable(count)()
	status, err := os.ReadFile("/proc/self/status")
	_, field, _ := strings.Cut(string(status), "FDSize:")
	var size int
	if _, _ = fmt.Sscan(field, &size); err != nil || size < count {
		t.Errorf("the table has room for %d descriptors (%v), want %d", size, err, count)
	}
	if target, err := os.Readlink(fmt.Sprint("/proc/self/fd/", count-1)); err == nil {
		t.Errorf("%s has stayed open", target)
	}
}
