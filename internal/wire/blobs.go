package wire

import (
	"bytes"
	"compress/flate"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/realmfs/realmfs/internal/credential"
	"github.com/realmfs/realmfs/internal/realm"
	"github.com/realmfs/realmfs/internal/wire/pb"
)

const (
	// BlobPoll is the longest that a store holds a call for a blob before it says that the answer is pending.
	// So its caller soon tells a store that hangs from one that waits for another.
	BlobPoll = 200 * time.Millisecond
	// MaxQuestion bounds a sealed question. The longest names MaxSubtreeEntries inodes.
	MaxQuestion = 24 << 10
)

// These are from level.Four on.
var (
	// Edition is served by a shard's leader.
	Edition = Method[pb.EditionRequest, pb.EditionReply]{ID: 3310, Who: Everyone}
	// ReadBlob is served by stores.
	ReadBlob = Method[pb.BlobRequest, pb.BlobReply]{ID: 3311, Who: Everyone.andCaches(), Lane: Bulk}
	// MakeBlob is served by a shard's leader, to the store that is a blob's home.
	MakeBlob = Method[pb.BlobRequest, pb.MadeBlob]{ID: 3312, Who: Servers, Lane: Bulk}
	// ConfirmEdition is served by the timeline's leader.
	ConfirmEdition = Method[pb.ConfirmEditionRequest, pb.ConfirmSnapshotReply]{ID: 3313, Who: Servers.andCaches()}
)

// SortedSubtrees returns a holder's subtrees as an edition has them.
func SortedSubtrees(holder credential.Holder) (subtrees []uint64) {
	return slices.Compact(slices.Sorted(slices.Values(EncodeHolder(holder).Subtrees)))
}

// CheckBlobRequest is for a store or a site cache. It refuses an edition that is for other subtrees than the caller's,
// even if somebody has given its key away.
func CheckBlobRequest(ctx context.Context, request *pb.BlobRequest) error {
	edition, caller := request.Edition, Caller(ctx)
	if edition.GetShard() == 0 || edition.Shard > realm.MaxShards || len(edition.SealedName) > 2*realm.MaxName ||
		len(request.Question) > MaxQuestion || len(request.Name) != 0 && len(request.Name) != 32 {
		return Malformed("there can be no such blob")
	}
	if !Trusted(caller) && caller.Role != credential.Cache && !slices.Equal(edition.Subtrees, SortedSubtrees(caller)) {
		return Denied(syscall.EACCES, "the edition is for other subtrees than this credential's")
	}
	return nil
}

// DecodeQuestion keeps it to the limits of a client's request, since only a server has brought it.
func DecodeQuestion(ctx context.Context, encoded []byte) (*pb.Question, error) {
	return decodeWeighed[pb.Question](ctx, Request{Message: encoded}, 0)
}

// PackAnswer returns what a blob holds of an encoded reply. The inodes of one directory are much alike.
func PackAnswer(answer []byte) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestSpeed) // That is a level, and a buffer takes every write.
	_, _ = w.Write(answer)
	_ = w.Close()
	return packed.Bytes()
}

// UnpackAnswer undoes that.
func UnpackAnswer(packed []byte) ([]byte, error) {
	answer := bytes.NewBuffer(make([]byte, 0, 4*len(packed)))
	_, err := answer.ReadFrom(flate.NewReader(bytes.NewReader(packed)))
	return answer.Bytes(), err
}

// AwaitBlob asks a store for as long as that says that it is working on the answer, which it does for a bounded time.
func AwaitBlob(ctx context.Context, n *Node, address string, request *pb.BlobRequest, silence time.Duration) ([]byte, error) {
	for {
		asking, cancel := WithSilenceLimit(ctx, BlobPoll+silence)
		reply, data, err := ReadBlob.CallBulk(asking, n, address, request, nil)
		if cancel(); !reply.GetPending() {
			return data, err
		}
	}
}
