// Command codec is built inside a past release's module. It decodes messages as that release does, and encodes them again.
// It also lists the release's kinds of frames, fields and values of enums.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"berth.dev/berth/internal/wire"
)

func main() {
	var io struct {
		Messages map[protoreflect.FullName][]byte
		Frames   [][]byte
		Kinds    []string
		Schema   []byte
	}
	must(json.NewDecoder(os.Stdin).Decode(&io))
	for name, encoded := range io.Messages {
		known, err := protoregistry.GlobalTypes.FindMessageByName(name)
		if err != nil {
			delete(io.Messages, name)
			continue
		}
		m := known.New().Interface().(wire.Message)
		must(m.UnmarshalVT(encoded))
		io.Messages[name] = wire.Marshal(m)
	}
	for _, encoded := range io.Frames {
		f, err := wire.ParseFrame(encoded)
		if !errors.Is(err, wire.ErrUnknownKind) {
			must(err)
		}
		io.Kinds = append(io.Kinds, fmt.Sprintf("%T", f.Body))
	}
	var schema descriptorpb.FileDescriptorSet
	protoregistry.GlobalFiles.RangeFilesByPackage("berth.v1", func(file protoreflect.FileDescriptor) bool {
		schema.File = append(schema.File, protodesc.ToFileDescriptorProto(file))
		return true
	})
	var err error
	io.Schema, err = proto.Marshal(&schema)
	must(err)
	must(json.NewEncoder(os.Stdout).Encode(io))
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
