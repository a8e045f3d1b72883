package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// byteCount is a size in a flag or a report. Its units are powers of 1024.
type byteCount int64

const byteUnits = "KMGTP"

func (b *byteCount) Type() string { return "SIZE" }

func (b *byteCount) Set(text string) error {
	text = strings.TrimSuffix(strings.TrimSuffix(strings.ToUpper(text), "B"), "I")
	scale := 1.0
	if unit := strings.IndexAny(byteUnits, text[max(0, len(text)-1):]); unit >= 0 {
		text, scale = text[:len(text)-1], math.Pow(1024, float64(unit+1))
	}
	number, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if size := number * scale; err == nil && size >= 0 && size < math.MaxInt64 {
		*b = byteCount(size)
		return nil
	}
	return errors.New("a size is a number of bytes, or one such as 512M or 1.5T")
}

func (b *byteCount) String() string {
	if *b == 0 {
		return "0"
	}
	return formatBytes(uint64(*b))
}

func formatBytes(bytes uint64) string {
	size, unit := float64(bytes), -1
	for ; size >= 1024 && unit+1 < len(byteUnits); unit++ {
		size /= 1024
	}
	if unit < 0 {
		return fmt.Sprintf("%d B", bytes)
	}
	return fmt.Sprintf("%.1f %ciB", size, byteUnits[unit])
}
