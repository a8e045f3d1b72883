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
	mixedAdvice = "realmfs cannot tell a retry from another take: give --since with the job's start, " +
		"give --mixed to accept them, or declare the job with 'realmfs take begin'"
	emptiedAdvice = "name a pass that was removed on purpose with --ignore or 'realmfs snapshot ignore'"
)

// reviewFlags say what is complete, for snapshot frames and snapshot create.
type reviewFlags struct {
	wanted *frames.Set
	since  *string
	mixed  bool
	ignore frames.Patterns
	trust  frames.Patterns
}

// addTo puts a prefix before the help of each flag.
func (f *reviewFlags) addTo(flags *pflag.FlagSet, prefix string) {
	flags.Func("range", prefix+"the `FRAMES` that each sequence must have, in place of any declared range; may be repeated", func(text string) (err error) {
		if f.wanted != nil && strings.TrimSpace(text) != "" {
			text = f.wanted.String() + "," + text
		}
		f.wanted, err = frames.ParseSet(text)
		return err
	})
	flags.Func("since", prefix+"every frame must be newer than this `SNAPSHOT|TIME`, and may have replaced older ones", func(text string) error {
		f.since = &text
		return nil
	})
	// This passes a shot whose tasks were requeued. It is off by default, since half of another take looks the same. Turn it on
	// only if the frames are known to belong together. See journal/verdict-without-guesses.md.
	flags.BoolVar(&f.mixed, "mixed", false, prefix+"accept frames that have been written again, which may be of several takes")
	flags.Func("ignore", prefix+"leave out what matches this `PATTERN`; may be repeated", addPatternsTo(&f.ignore))
	flags.Func("trust", prefix+"take closed files that match this `PATTERN` for whole, if their format cannot be checked; may be repeated", addPatternsTo(&f.trust))
}

// addFramesFlag joins the ranges if --frames is repeated.
func addFramesFlag(flags *pflag.FlagSet, ranges *string, usage string) {
	flags.Func("frames", usage, func(text string) error {
		if *ranges != "" && strings.TrimSpace(text) != "" { // An empty one stays so, and is refused.
			text = *ranges + "," + text
		}
		*ranges = text
		return nil
	})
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
	var err error
	if options.Since, err = parseMoment(*f.since, time.Now()); err != nil {
		return options, fmt.Errorf("--since %q %w", *f.since, err)
	}
	return options, nil
}

// maxClockAge is how long ago a time of day may be. An older one comes again within 8 hours, which may be what was meant.
const maxClockAge = 16 * time.Hour

var errNoMoment = errors.New("is neither one of its snapshots nor a time such as '2027-01-04 18:00', 18:00 or 2h")

// parseMoment reads a date, a date and a time, a recent time of day, a duration before now,
// or @ and seconds since 1970. Without a zone it takes that of now.
func parseMoment(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if ago, err := time.ParseDuration(strings.ToLower(text)); err == nil && ago > 0 {
		return now.Add(-ago), nil
	}
	if seconds, found := strings.CutPrefix(text, "@"); found {
		_, notNumber := strconv.ParseFloat(seconds, 64)
		elapsed, err := time.ParseDuration(seconds + "s")
		if notNumber != nil || err != nil {
			return time.Time{}, errNoMoment
		}
		return time.Unix(0, 0).Add(elapsed), nil
	}
	text = strings.ReplaceAll(strings.Replace(strings.ToUpper(text), " ", "T", 1), " ", "")
	if moment, ok := parseDateTime(text, now); ok {
		return moment, nil
	}
	if day, err := time.ParseInLocation(time.DateOnly, text, now.Location()); err == nil {
		return day, nil
	}
	return parseClock(text, now)
}

// parseClock reads a time of day. In another zone, its latest occurrence may have tomorrow's date.
func parseClock(text string, now time.Time) (time.Time, error) {
	for days := 2; days >= -2; days-- {
		moment, ok := parseDateTime(now.AddDate(0, 0, days).Format(time.DateOnly)+"T"+strings.Replace(text, "T", "", 1), now)
		switch {
		case !ok || moment.After(now):
		case now.Sub(moment) > maxClockAge:
			return time.Time{}, fmt.Errorf("may be past or still to come: give '%s' or '%s'",
				moment.Format(frames.TimeLayout), moment.AddDate(0, 0, 1).Format(frames.TimeLayout))
		default:
			return moment, nil
		}
	}
	return time.Time{}, errNoMoment
}

func parseDateTime(text string, now time.Time) (time.Time, bool) {
	for _, clock := range []string{time.TimeOnly, "15:04"} {
		for _, zone := range []string{"", "Z07:00", "Z0700"} {
			moment, err := time.ParseInLocation(time.DateOnly+"T"+clock+zone, text, now.Location())
			if err != nil {
				continue
			}
			if zone == "" {
				moment = latestLike(moment, now)
			}
			return moment, true
		}
	}
	return time.Time{}, false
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
