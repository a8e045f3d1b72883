package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// MaxDirSizes is how many directories one call to DirSizes may ask about.
const MaxDirSizes = 128

// DirSizes is served by a shard's leader, which reads one record for each directory.
var DirSizes = Method[pb.DirSizesRequest, pb.DirSizesReply]{ID: 2900, Who: Everyone, Work: searchWork}

// AllTogether stands for the snapshot in an answer to Exclusive that has one figure for several.
const AllTogether = 1

// FiguresOf returns the snapshots for which the answer to a request has a figure.
func FiguresOf(request *pb.ExclusiveRequest) []uint64 {
	if request.Together || request.Below != 0 {
		return []uint64{AllTogether}
	}
	return request.Snapshots
}
