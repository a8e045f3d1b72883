package monitor

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/realmfs/realmfs/client"
)

func TestAMountThatWaitsForItsCluster(t *testing.T) {
	handler := routes("1.2", Mount(func() *client.Client { return nil }))
	for _, c := range []struct {
		from, path string
		code       int
		saying     string
	}{
		{"10.0.0.7:1", "/healthz", http.StatusOK, "alive"},
		{"10.0.0.7:1", "/readyz", http.StatusServiceUnavailable, "yet to reach"},
		{"10.0.0.7:1", "/metrics", http.StatusOK, "realmfs_ready 0"},
		{"10.0.0.7:1", "/metrics", http.StatusOK, `realmfs_build_info{version="1.2"} 1`},
		{"10.0.0.7:1", "/debug/pprof/heap", http.StatusForbidden, "loopback"},
		{"10.0.0.7:1", "/debug/pprof/trace", http.StatusForbidden, "loopback"},
		{"[::1]:1", "/debug/pprof/", http.StatusForbidden, "own user"},
	} {
		request, response := httptest.NewRequest(http.MethodGet, c.path, nil), httptest.NewRecorder()
		request.RemoteAddr = c.from
		if handler.ServeHTTP(response, request); response.Code != c.code || !strings.Contains(response.Body.String(), c.saying) {
			t.Errorf("%+v: %d, %s", c, response.Code, response.Body)
		}
	}
}
