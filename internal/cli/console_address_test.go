package cli

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestOnlyAPrivateFileGivesTheConsoleItsToken(t *testing.T) {
	dir, want := t.TempDir(), strings.Repeat("A", minToken)
	address := []byte("http://127.0.0.1:8080/#token=" + want + "\n")
	err := errors.Join(os.WriteFile(dir+"/private", address, 0o600), os.WriteFile(dir+"/open", address, 0o600), os.Chmod(dir+"/open", 0o644),
		os.WriteFile(dir+"/cut", address[:32], 0o600), os.Symlink("private", dir+"/link"))
	if port, token := earlierAddress(dir + "/private"); err != nil || port != "8080" || token != want {
		t.Errorf("got %q and %q, %v", port, token, err)
	}
	for _, name := range []string{"open", "cut", "link", "absent"} {
		if _, token := earlierAddress(dir + "/" + name); token != "" {
			t.Errorf("the file %q gave a token", name)
		}
	}
}
