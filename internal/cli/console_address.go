package cli

import (
	"io"
	"net"
	"net/url"
	"os"
	"strings"
	"syscall"
)

// A console that starts again takes the port and the token from its --url-file,
// so that open pages and saved links go on working.

// minToken is the length of the tokens that the console makes.
const minToken = 26

// earlierAddress returns what an earlier console wrote to a file, unless another user could have read or written that.
func earlierAddress(path string) (port, token string) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return "", ""
	}
	defer file.Close()
	var stat syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &stat) != nil || stat.Mode != syscall.S_IFREG|0o600 || int(stat.Uid) != os.Geteuid() {
		return "", ""
	}
	text, _ := io.ReadAll(io.LimitReader(file, 1024)) // After an error the address is cut short, and is not used.
	address, err := url.Parse(strings.TrimSpace(string(text)))
	if err != nil {
		return "", ""
	}
	if token, ok := strings.CutPrefix(address.Fragment, "token="); ok && len(token) >= minToken {
		return address.Port(), token
	}
	return "", ""
}

// listenAgain prefers the earlier port, if any port will do.
func listenAgain(address, earlierPort string) (net.Listener, error) {
	if host, port, _ := net.SplitHostPort(address); port == "0" && earlierPort != "" {
		if listener, err := net.Listen("tcp", net.JoinHostPort(host, earlierPort)); err == nil {
			return listener, nil
		}
	}
	return net.Listen("tcp", address)
}
