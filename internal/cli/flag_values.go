package cli

import (
	"errors"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/pflag"
)

// spellings has, for each type of flag, what turns the text that people type into the one that pflag parses.
var spellings = map[string]func(string) (string, error){
	"duration": plainDuration, "stringSlice": plainList,
	"int": decimal, "int32": decimal, "int64": decimal, "uint": decimal, "uint32": decimal, "uint64": decimal,
}

// spelledValue is a flag's value that takes the ordinary spellings of its type.
type spelledValue struct {
	pflag.Value
	normalize func(string) (string, error)
}

func (v spelledValue) Set(text string) error {
	text, err := v.normalize(strings.TrimSpace(text))
	if err != nil {
		return err
	}
	return v.Value.Set(text)
}

func acceptSpellings(flag *pflag.Flag) {
	normalize := spellings[flag.Value.Type()]
	if normalize == nil {
		return
	}
	flag.Value = spelledValue{flag.Value, normalize}
	if flag.DefValue == "0s" || flag.DefValue == "[]" {
		flag.DefValue = "0" // The help leaves out only this form of zero, now that the type is ours.
	}
}

var (
	wholeNumber = regexp.MustCompile(`^(?:\+|(-))?0*([0-9]+)$`)
	days        = regexp.MustCompile(`^[0-9.]+d`)
	// A capital M stays an error, since it may mean months.
	durationUnits = strings.NewReplacer("D", "d", "H", "h", "S", "s")
	spaceByUnit   = regexp.MustCompile(`\s*([a-z]+)\s*`)
)

// decimal drops leading zeros, after which pflag would read an octal number.
func decimal(text string) (string, error) {
	parts := wholeNumber.FindStringSubmatch(text)
	if parts == nil {
		return "", errors.New("that is not a whole decimal number")
	}
	return parts[1] + parts[2], nil
}

// plainDuration also takes days of 24 hours, as in 30d or 1d 12h.
func plainDuration(text string) (string, error) {
	text = spaceByUnit.ReplaceAllString(durationUnits.Replace(text), "$1")
	return days.ReplaceAllStringFunc(text, func(match string) string {
		n, err := strconv.ParseFloat(strings.TrimSuffix(match, "d"), 64)
		if err != nil {
			return match
		}
		return strconv.FormatFloat(24*n, 'f', -1, 64) + "h"
	}), nil
}

// plainList drops empty items, and the space around the others.
func plainList(text string) (string, error) { return strings.Join(splitList(text), ","), nil }

func splitList(text string) (items []string) {
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || unicode.IsControl(r) }) {
		item = strings.TrimSpace(item)
		if item != "" {
			items = append(items, item)
		}
	}
	return items
}
