package monitor

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/client"
)

func TestProfilesAreNotForOtherLocalUsers(t *testing.T) {
	server := httptest.NewServer(routes("1.2", Mount(func() *client.Client { return nil })))
	defer server.Close()
	want := map[int]int{os.Geteuid(): http.StatusOK}
	if os.Geteuid() == 0 {
		want[54321] = http.StatusForbidden
	}
	for uid, code := range want {
		// A socket belongs to the file system user of the thread that makes it.
		dial := func(_ context.Context, network, address string) (net.Conn, error) {
			runtime.LockOSThread() // The thread ends with its goroutine.
			if err := unix.Setfsuid(uid); err != nil {
				return nil, err
			}
			return net.Dial(network, address)
		}
		caller := http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
		response, err := caller.Get(server.URL + "/debug/pprof/heap")
		if err != nil {
			t.Fatal(err)
		}
		if response.Body.Close(); response.StatusCode != code {
			t.Errorf("user %d got %s", uid, response.Status)
		}
	}
}
