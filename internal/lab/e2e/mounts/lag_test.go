package mounts

import (
	"fmt"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/lab/labtest"
)

// wantLagOfASecond changes one file after another, until two changes in a row have shown after exactly the second of S10.
// A busy machine can make a mount late, so there are several tries. Each must show within the limit.
func wantLagOfASecond(t *testing.T, limit time.Duration, change func(name string) (shows func() error)) {
	t.Helper()
	for try, inTime := 0, 0; inTime < 2; try++ {
		if try == 8 {
			t.Fatal("changes take over a second to show")
		}
		shows := change(fmt.Sprint("/lagging", try))
		time.Sleep(time.Second)
		if inTime++; shows() != nil {
			inTime = 0
			labtest.Eventually(t, limit-time.Second, shows)
		}
	}
}
