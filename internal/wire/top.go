package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// MaxTop is how many clients and directories one call to Top may ask for.
const MaxTop = 500

// Top asks the timeline to rank the clients and directories. It adds up a report from every busy client.
var Top = Method[pb.TopRequest, pb.TopReply]{ID: 3000, Who: Observers, Work: 20 * searchWork}
