package wire

import "github.com/realmfs/realmfs/internal/wire/pb"

// MaxSubtreeEntries bounds the inodes that one call to Subtree may name, and the entries in its reply.
const MaxSubtreeEntries = 2048

// Subtree is served by a shard's leader, whose handler charges for each record that it reads.
var Subtree = Method[pb.SubtreeRequest, pb.SubtreeReply]{ID: 3300, Who: Everyone, Work: glanceWork}
