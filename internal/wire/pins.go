package wire

import (
	"time"

	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// MaxSessionPins and MaxCredentialPins bound the different pins that one session, and all those of one credential, may hold.
	MaxSessionPins    = 256
	MaxCredentialPins = 4096
	// MaxPinExceptions bounds the directories whose changes one pin disregards.
	MaxPinExceptions = 16
	// PinGrace is how long the pins of a fenced session stay. Only time in which the timeline works counts.
	PinGrace = time.Hour
)

// The timeline's leader serves these, but for Unchanged, which it sends to the shards.
var (
	FindPin   = Method[pb.FindPinRequest, pb.PinChoice]{ID: 3200, Who: Everyone, Work: logWork}
	HoldPins  = Method[pb.HoldPinsRequest, pb.PinHolds]{ID: 3201, Who: Everyone, Work: timelineWork}
	Pins      = Method[pb.PinsRequest, pb.PinsReply]{ID: 3202, Who: Inspectors}
	BreakPin  = Method[pb.BreakPinRequest, pb.Empty]{ID: 3203, Who: Administrators}
	Unchanged = Method[pb.UnchangedRequest, pb.UnchangedReply]{ID: 3204, Who: Servers}
)
