package monitor

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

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

// announced passes on the address that Serve logs.
type announced chan string

func (a announced) Write(line []byte) (int, error) {
	if _, address, ok := strings.Cut(string(line), "url=http://"); ok {
		a <- strings.TrimSpace(address)
	}
	return len(line), nil
}

func TestStrangersCannotTakeANodesDescriptors(t *testing.T) {
	log := make(announced, 1)
	stop, err := Serve("127.0.0.1:0", "1.2", Mount(func() *client.Client { return nil }), slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	address := <-log
	var crowd []net.Conn
	for range 300 {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		crowd = append(crowd, conn)
	}
	response, err := http.Get("http://" + address + "/healthz")
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	_ = crowd[0].SetReadDeadline(time.Now().Add(5 * time.Second))
	if _, err := crowd[0].Read([]byte{0}); !errors.Is(err, io.EOF) {
		t.Errorf("the first of %d strangers still has its connection: %v", len(crowd), err)
	}
}
