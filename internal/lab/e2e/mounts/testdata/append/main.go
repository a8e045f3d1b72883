// Append adds a word to its output, with RWF_APPEND.
package main

import (
	"log"

	"golang.org/x/sys/unix"
)

func main() {
	if _, err := unix.Pwritev2(1, [][]byte{[]byte("third")}, -1, unix.RWF_APPEND); err != nil {
		log.Fatal(err)
	}
}
