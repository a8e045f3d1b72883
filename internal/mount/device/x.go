package device

import (
	"os"
	"time"
)

var Keep = os.Getenv("X_KEEP") != ""
var pollFor = 100 * time.Microsecond
var briefWrite = 257 << 10
var inboxBytes = MaxRequest
var fresh = make(chan *buffer, 8)

func init() {
	if os.Getenv("X_POLL") != "" {
		pollFor, briefWrite = 600*time.Microsecond, 1<<20
	}
	if Keep {
		inboxBytes = MaxWrite
		go func() {
			for {
				fresh <- &buffer{make([]byte, MaxWrite+4096), classes - 2}
			}
		}()
	}
}
