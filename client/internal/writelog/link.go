package writelog

import (
	"iter"
	"time"
)

const (
	// sendTime leaves a link room to get six times slower, since a shard waits for 30 minutes.
	sendTime = 5 * time.Minute
	// unmeasuredLog is for a link that has carried nothing yet. It goes through 8 KiB/s in time.
	unmeasuredLog = 10 << 20
	leastLog      = 1 << 20
	// Fewer bytes may have passed in a burst, and a job that took less than slowJob may have measured only its latency.
	telling = 256 << 10
	slowJob = 10 * time.Second
)

// link bounds the log by what can be sent in sendTime. A lease goes back only behind all that is
// in the log, and a holder that takes too long over that is fenced and loses those writes (R14).
type link struct {
	bytes   int64
	carried int64 // By all jobs that have succeeded.
}

// staged learns from a job that has succeeded.
func (k *link) staged(j *Job) {
	k.carried += j.bytes
	carried, took := k.carried-j.carried, max(time.Since(j.started), time.Millisecond)
	switch bytes := int64(float64(carried) * sendTime.Seconds() / took.Seconds()); {
	case took >= slowJob:
		k.bytes = max(bytes, leastLog)
	case carried >= telling:
		k.bytes = max(bytes, k.bytes)
	}
}

// payload is about what the link must carry for some changes. It is never more than their cost.
func payload(changes iter.Seq[*Change]) (bytes int64) {
	for ch := range changes {
		bytes += ch.Payload()
	}
	return bytes
}
