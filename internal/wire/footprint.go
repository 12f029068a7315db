package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// itemBytes is about the memory that a nested message, or an element of a list, takes beyond its content.
	// An empty Entry is 2 bytes long on the wire and 100 in memory, so a frame's length says little about its cost.
	itemBytes = 128
	// fieldBytes is counted for any other field. That bounds how many there are, and so the time to parse them.
	fieldBytes = 16
)

var errMalformed = errors.New("the frame is not well-formed protobuf")

// Footprint is what it would take to decode a frame from a peer that is not trusted.
type Footprint struct {
	// Bytes is about how much memory the decoded frame takes. It is at least the frame's length.
	Bytes   int
	unknown bool // it has fields that this build does not know
}

// Measure scans what follows a frame's length, and allocates nothing. It stops with an error as soon as the footprint
// exceeds limit.
func Measure(buf []byte, limit int) (Footprint, error) {
	p := Footprint{Bytes: len(buf)}
	if len(buf) < headerSize {
		return p, nil // Parse will say what is wrong, without decoding anything
	}
	fields := layouts()[buf[0]]
	if fields == nil {
		return p, nil // likewise
	}
	if !p.add(fields, buf[headerSize:], limit) {
		return p, errMalformed
	}
	if p.Bytes > limit {
		return p, fmt.Errorf("a frame would take more than %d bytes when decoded", limit)
	}
	return p, nil
}

// UnmarshalWithin decodes a message that came in no frame, unless its footprint would exceed limit.
func UnmarshalWithin(m Message, buf []byte, limit int) error {
	p := Footprint{Bytes: len(buf)}
	if !p.add(layoutOf(m.(proto.Message).ProtoReflect().Descriptor()), buf, limit) {
		return errors.New("it is not well-formed protobuf")
	}
	if p.Bytes > limit {
		return fmt.Errorf("it would take more than %d bytes when decoded", limit)
	}
	return m.UnmarshalVT(buf)
}

// Parse is ParseFrame for the frame that was measured. It sets the frame's Size, and drops unknown fields: they would
// otherwise stay in memory with the message, uncounted by every bound that looks at its known fields.
func (p Footprint) Parse(buf []byte) (Frame, error) {
	unmarshal := Message.UnmarshalVT
	if p.unknown {
		unmarshal = unmarshalKnownFields
	}
	f, err := parseFrame(buf, unmarshal)
	f.Size = uint32(p.Bytes)
	return f, err
}

func unmarshalKnownFields(m Message, buf []byte) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(buf, m.(proto.Message))
}

// add counts the fields of one message, and reports whether they are well-formed.
func (p *Footprint) add(fields layout, buf []byte, limit int) bool {
	for len(buf) > 0 && p.Bytes <= limit {
		tag, length := consumeVarint(buf)
		if length < 0 {
			return false
		}
		buf = buf[length:]
		var content []byte
		switch protowire.Type(tag & 7) {
		case protowire.BytesType:
			var size uint64
			size, length = consumeVarint(buf)
			if length < 0 || size > uint64(len(buf)-length) {
				return false
			}
			content = buf[length : length+int(size)]
			length += int(size)
		case protowire.VarintType:
			for length = 1; length <= len(buf) && buf[length-1] >= 0x80; {
				length++
			}
		case protowire.Fixed32Type:
			length = 4
		case protowire.Fixed64Type:
			length = 8
		default: // no message of ours has a group, which could hide any number of fields
			return false
		}
		number := tag >> 3
		if length > len(buf) || number > uint64(protowire.MaxValidNumber) { // the parser would cut that down to a known one
			return false
		}
		buf = buf[length:]

		if number >= uint64(len(fields)) || fields[number].bytes == 0 {
			p.Bytes, p.unknown = p.Bytes+itemBytes, true
			continue
		}
		field := &fields[number]
		p.Bytes += field.bytes + field.perByte*len(content)
		if field.message != nil && !p.add(field.message, content, limit) {
			return false
		}
	}
	return true
}

// consumeVarint is protowire.ConsumeVarint, in a form that the compiler inlines. Every call's frames are scanned.
func consumeVarint(buf []byte) (value uint64, length int) {
	for i, b := range buf {
		value |= uint64(b&0x7f) << (7 * i & 63)
		if b < 0x80 && i < binary.MaxVarintLen64 {
			return value, i + 1
		}
	}
	return 0, -1
}

// layout describes a message's fields, by number. Asking the descriptors instead would cost more than parsing does.
type layout []fieldLayout

type fieldLayout struct {
	bytes   int    // counted for each occurrence, or 0 if there is no such field
	perByte int    // counted for each byte of a packed list, which may be an element of its own
	message layout // if it holds a message
}

// layouts has the layout of each kind of frame.
var layouts = sync.OnceValue(func() *[256]layout {
	var all [256]layout
	for kind, newMessage := range kinds {
		if newMessage != nil {
			all[kind] = layoutOf(newMessage().(proto.Message).ProtoReflect().Descriptor())
		}
	}
	return &all
})

// layoutOf relies on no message containing itself, which also bounds the depth of a scan.
func layoutOf(message protoreflect.MessageDescriptor) layout {
	fields := layout{}
	for i := range message.Fields().Len() {
		field, described := message.Fields().Get(i), fieldLayout{bytes: fieldBytes}
		switch {
		case field.Message() != nil:
			described = fieldLayout{bytes: itemBytes, message: layoutOf(field.Message())}
		case field.IsPacked():
			described.perByte = fieldBytes
		case field.IsList():
			described.bytes = itemBytes
		}
		for len(fields) <= int(field.Number()) {
			fields = append(fields, fieldLayout{})
		}
		fields[field.Number()] = described
	}
	return fields
}
