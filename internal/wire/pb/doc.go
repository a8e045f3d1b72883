// Package pb holds the messages that realmfs sends and stores. The .proto files
// are the definition of the protocol; the Go code is generated from them.
package pb

//go:generate go -C ../../.. tool -modfile=tools/buf-tool.mod buf generate --template internal/wire/pb/buf.gen.yaml
