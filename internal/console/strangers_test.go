package console_test

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/realmfs/realmfs/internal/console"
)

func TestStrangersCannotTakeTheConsolesDescriptors(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		if err := console.Serve(t.Context(), listener, console.Config{Token: token, Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Error(err)
		}
	})
	var crowd []net.Conn
	for range 300 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		check(t, err)
		defer conn.Close()
		crowd = append(crowd, conn)
	}
	response, err := http.Get("http://" + listener.Addr().String()) // It is accepted after the crowd.
	check(t, err)
	response.Body.Close()
	_ = crowd[0].SetReadDeadline(time.Now().Add(2 * time.Second))
	if _, err := crowd[0].Read([]byte{0}); !errors.Is(err, io.EOF) {
		t.Errorf("the first of %d strangers still has its connection: %v", len(crowd), err)
	}
}
