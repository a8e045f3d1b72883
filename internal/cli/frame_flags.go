package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/realmfs/realmfs/internal/mount/control"
	"github.com/realmfs/realmfs/internal/snapshot/frames"
)

const (
	mixedAdvice   = "give --mixed if that is on purpose"
	emptiedAdvice = "name a pass that was removed on purpose with --ignore or 'realmfs snapshot ignore'"
)

// reviewFlags say what is safe to review, for snapshot frames and snapshot create.
type reviewFlags struct {
	wanted *frames.Set
	since  *string
	mixed  bool
	ignore frames.Patterns
	trust  frames.Patterns
}

// addTo puts a prefix before the help of each flag.
func (f *reviewFlags) addTo(flags *pflag.FlagSet, prefix string) {
	flags.Func("range", prefix+"the `FRAMES` that each sequence must have, in place of any declared range", func(text string) (err error) {
		f.wanted, err = frames.ParseSet(text)
		return err
	})
	flags.Func("since", prefix+"every frame must be newer than this `SNAPSHOT|TIME`", func(text string) error {
		f.since = &text
		return nil
	})
	flags.BoolVar(&f.mixed, "mixed", false, prefix+"accept a sequence of which only some frames have been written again")
	flags.Func("ignore", prefix+"leave out what matches this `PATTERN`; may be repeated", addPatternsTo(&f.ignore))
	flags.Func("trust", prefix+"take closed files that match this `PATTERN` for whole, if their format cannot be checked; may be repeated", addPatternsTo(&f.trust))
}

func addPatternsTo(all *frames.Patterns) func(string) error {
	return func(text string) error {
		patterns, err := frames.ParsePatterns(text)
		*all = append(*all, patterns...)
		return err
	}
}

func (f *reviewFlags) anyGiven() bool {
	return f.wanted != nil || f.since != nil || f.mixed || f.ignore != nil || f.trust != nil
}

// options looks for --since among the snapshots of a directory, and otherwise reads it as a time.
func (f *reviewFlags) options(dir string) (frames.Options, error) {
	options := frames.Options{Range: f.wanted, Mixed: f.mixed, Ignore: f.ignore, Trust: f.trust}
	if f.since == nil {
		return options, nil
	}
	if *f.since != "" {
		snapshot, err := findSnapshot(control.Subject{Dir: dir}, *f.since)
		if !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.EINVAL) || !isMounted(dir) {
			options.Since, options.SinceSnapshot = snapshot.Created, snapshot.Sequence
			return options, err
		}
	}
	if options.Since = parseMoment(*f.since, time.Now()); options.Since.IsZero() {
		return options, fmt.Errorf("--since %q is neither one of its snapshots nor a time such as '2027-01-04 18:00', 18:00 or 2h", *f.since)
	}
	return options, nil
}

// parseMoment reads a date, a date and a time, the latest past time of day, a duration before now,
// or @ and seconds since 1970. Without a zone it takes that of now. It returns zero for anything else.
func parseMoment(text string, now time.Time) time.Time {
	text = strings.TrimSpace(text)
	if ago, err := time.ParseDuration(strings.ToLower(text)); err == nil && ago > 0 {
		return now.Add(-ago)
	}
	if seconds, found := strings.CutPrefix(text, "@"); found {
		if _, err := strconv.ParseFloat(seconds, 64); err != nil {
			return time.Time{}
		} else if elapsed, err := time.ParseDuration(seconds + "s"); err == nil {
			return time.Unix(0, 0).Add(elapsed)
		}
	}
	text = strings.ReplaceAll(strings.Replace(strings.ToUpper(text), " ", "T", 1), " ", "")
	for _, clock := range []string{time.TimeOnly, "15:04"} {
		for _, zone := range []string{"", "Z07:00", "Z0700"} {
			parse := func(text string) (time.Time, error) {
				moment, err := time.ParseInLocation(time.DateOnly+"T"+clock+zone, text, now.Location())
				if zone == "" {
					moment = latestLike(moment, now)
				}
				return moment, err
			}
			if moment, err := parse(text); err == nil {
				return moment
			}
			if moment, err := parse(now.Format(time.DateOnly) + "T" + text); err == nil {
				if moment.After(now) {
					moment, _ = parse(now.AddDate(0, 0, -1).Format(time.DateOnly) + "T" + text)
				}
				return moment
			}
		}
	}
	day, _ := time.ParseInLocation(time.DateOnly, text, now.Location()) // It is zero on failure.
	return day
}

// latestLike returns the last time until now at which clocks showed what they do at a moment, or
// else that moment. When summer time ends they show it twice, and the earlier would let older frames pass.
func latestLike(moment, now time.Time) time.Time {
	for shift := time.Hour; shift >= -time.Hour; shift -= 30 * time.Minute {
		if other := moment.Add(shift); !other.After(now) && other.Format(time.DateTime) == moment.Format(time.DateTime) {
			return other
		}
	}
	return moment
}
