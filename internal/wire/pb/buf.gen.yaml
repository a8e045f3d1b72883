version: v2
inputs:
  - directory: internal/wire/pb
plugins:
  - local: [go, tool, protoc-gen-go]
    out: internal/wire/pb
    opt: paths=source_relative
  - local: [go, tool, protoc-gen-go-vtproto]
    out: internal/wire/pb
    opt: [paths=source_relative, features=size+marshal+unmarshal]
    # Only the records that every commit stores, and what they contain. All messages would take 115,000 lines.
    # A message that only encloses one of these would get a codec without fields, which kv's tests catch.
    types:
      - realmfs.Entry
      - realmfs.Inode
      - realmfs.Object
      - realmfs.ShardAnswer
      - realmfs.ShardSession
      - realmfs.ShardTotals
