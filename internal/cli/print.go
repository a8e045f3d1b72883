package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/realmfs/realmfs/internal/process/users"
)

// What all commands share in talking to people and to scripts.

// printedJSON is set once this process has printed a value. An interrupted command may still be running.
var printedJSON atomic.Bool

// printJSON is the output of every command's --json.
func printJSON(cmd *cobra.Command, value any) error {
	printedJSON.Store(true)
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// newTable returns a function that adds a line, whose columns are set apart by tabs.
func newTable(out io.Writer) (say func(string, ...any), flush func() error) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	return func(format string, args ...any) { fmt.Fprintf(table, format+"\n", args...) }, table.Flush
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// printable keeps a name from posing as a line of its own, or steering the terminal.
func printable(path string) string {
	if !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
		return strconv.Quote(path)
	}
	return path
}

// harmless is stricter than printable, for a cell whose text a hostile client chose.
func harmless(text string) string {
	if text == "" {
		return "-"
	}
	if quoted := strconv.Quote(text); len(quoted) != len(text)+2 {
		return quoted
	}
	return text
}

// quote makes a word safe to paste into a shell.
func quote(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$&;|<>()*?[]{}#!`~") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// invocation is how the user can run this program again.
func invocation() string {
	if strings.Contains(os.Args[0], "/go-build") {
		return "go run ./cmd/realmfs"
	}
	return quote(os.Args[0])
}

var userName = users.Names{}.Of

var errDeclined = errors.New("not confirmed; answer y, or pass --yes")

func confirm(cmd *cobra.Command, question string) bool {
	cancelNotice(cmd)
	cmd.PrintErr(question, " [y/N] ")
	answer := make(chan string, 1)
	go func() { // A read of the terminal cannot be cancelled, and the process is about to end.
		line, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case line := <-answer:
		return line == "y" || line == "yes"
	case <-cmd.Context().Done():
		return false
	}
}

func isTerminal(out io.Writer) bool {
	file, isFile := out.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.IoctlGetTermios(int(file.Fd()), unix.TCGETS)
	return err == nil
}

// showProgress returns what keeps a line up to date on a terminal, and nil elsewhere.
// The total may be 0 if it is not known.
func showProgress(cmd *cobra.Command, doing string, total int) (progress func(uint64), erase func()) {
	const width = 30
	out := cmd.ErrOrStderr()
	if !isTerminal(out) {
		return nil, func() {}
	}
	ticks := 0
	return func(names uint64) {
		cancelNotice(cmd)
		ticks++
		bar := strings.Repeat(" ", ticks%(width-2)) + "==="
		if total > 0 {
			bar = strings.Repeat("=", int(min(names*width/uint64(total), width)))
		}
		fmt.Fprintf(out, "\r\x1b[K%s [%-*s] %d", doing, width, bar, names)
	}, func() { _, _ = io.WriteString(out, "\r\x1b[K") }
}
