// Package wiretest turns a fuzzer's bytes into messages that are well formed and hostile.
//
// Random bytes seldom parse, and hardly ever name a live actor in the present term. So a test
// makes the message that an honest peer would send, and Dice change a few of its fields.
package wiretest

import (
	"bytes"
	"math"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"berth.dev/berth/internal/wire"
)

// Dice read their rolls from a fuzzer's input. Once that runs out they roll 0, which changes nothing.
type Dice struct {
	// Words are strings that mean something to the receiver.
	Words []string

	rolls []byte
	room  int // for long strings and lists, in bytes
}

// New returns Dice that will make about one frame's worth of bytes at most.
func New(input []byte, words ...string) *Dice {
	return &Dice{Words: words, rolls: input, room: wire.MaxFrame / 2}
}

// More reports whether there is input left.
func (d *Dice) More() bool { return len(d.rolls) > 0 }

// Roll returns a number below n, which is at most 256.
func (d *Dice) Roll(n int) int {
	if !d.More() {
		return 0
	}
	roll := int(d.rolls[0]) % n
	d.rolls = d.rolls[1:]
	return roll
}

// Pick returns one of some choices.
func Pick[T any](d *Dice, from ...T) T { return from[d.Roll(len(from))] }

// Spoil changes up to three fields of m, and returns it as it would come off the wire.
func Spoil[M wire.Message](d *Dice, m M) M {
	spoiled := proto.Clone(any(m).(proto.Message)).ProtoReflect()
	d.spoil(spoiled)
	parsed := spoiled.New().Interface().(M)
	if err := parsed.UnmarshalVT(wire.Marshal(spoiled.Interface().(M))); err != nil {
		panic(err)
	}
	return parsed
}

func (d *Dice) spoil(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for range d.Roll(4) {
		switch field := fields.Get(d.Roll(fields.Len())); {
		case field.IsMap(), d.Roll(16) == 15:
			m.Clear(field)
		case field.IsList():
			d.spoilList(field, m.Mutable(field).List())
		case field.Message() != nil:
			d.spoil(m.Mutable(field).Message())
		default:
			m.Set(field, d.scalar(field, m.Get(field)))
		}
	}
}

// spoilList changes an element or adds one. Now and then it repeats that many times, with a number after each string.
func (d *Dice) spoilList(field protoreflect.FieldDescriptor, list protoreflect.List) {
	i := d.Roll(list.Len()%255 + 1)
	if i == list.Len() {
		list.Append(list.NewElement())
	}
	size := 16
	if field.Message() != nil {
		d.spoil(list.Get(i).Message())
		size += proto.Size(list.Get(i).Message().Interface())
	} else {
		list.Set(i, d.scalar(field, list.Get(i)))
		size += len(list.Get(i).String())
	}
	if d.Roll(8) < 7 {
		return
	}
	for n := range d.afford(1<<d.Roll(17)*size) / size {
		switch like := list.Get(i); field.Kind() {
		case protoreflect.StringKind:
			list.Append(protoreflect.ValueOfString(like.String() + strconv.Itoa(n)))
		case protoreflect.MessageKind:
			list.Append(protoreflect.ValueOfMessage(proto.Clone(like.Message().Interface()).ProtoReflect()))
		default:
			list.Append(like)
		}
	}
}

func (d *Dice) scalar(field protoreflect.FieldDescriptor, was protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(!was.Bool())
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(string(d.Bytes([]byte(was.String()))))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(d.Bytes(was.Bytes()))
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(d.Roll(64) - 1))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(d.number(uint64(was.Int()))))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOfFloat64(d.float())
	case protoreflect.FloatKind:
		return protoreflect.ValueOfFloat32(float32(d.float()))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(d.number(was.Uint())))
	default:
		return protoreflect.ValueOfUint64(d.number(was.Uint()))
	}
}

func (d *Dice) float() float64 {
	return Pick(d, 0, -1, 0.5, float64(d.Roll(256)), 1e9, math.Inf(1), math.NaN())
}

func (d *Dice) number(was uint64) uint64 {
	n := uint64(d.Roll(256))
	return Pick(d, was+1, was-1, 0, math.MaxUint64, math.MaxInt64, math.MaxUint64-n, n, was+n, 1<<(n%64), was^1<<(n%64))
}

// Bytes returns something to put in the place of a string.
func (d *Dice) Bytes(was []byte) []byte {
	was = bytes.Clone(was)
	switch d.Roll(8) {
	case 0, 1:
		return []byte(Pick(d, d.Words...))
	case 2:
		return append(was, Pick(d, d.Words...)...)
	case 3:
		return was[:d.Roll(min(len(was), 255)+1)]
	case 4:
		if len(was) > 0 {
			was[d.Roll(min(len(was), 256))] = byte(d.Roll(256))
		}
		return was
	case 5:
		length := 1 << d.Roll(24) // a little under, since limits are powers of two
		return append(was, bytes.Repeat([]byte{'x'}, d.afford(length-length/16))...)
	case 6:
		was = nil
	}
	for range d.Roll(12) {
		was = append(was, byte(d.Roll(256)))
	}
	return was
}

func (d *Dice) afford(bytes int) int {
	bytes = min(bytes, d.room)
	d.room -= bytes
	return bytes
}

// Keep returns a frame that outlasts its sending. Gateways and hosts reuse the messages of calls.
func Keep(f wire.Frame) wire.Frame {
	switch m := f.Body.(type) {
	case *wire.Request:
		f.Body = m.CloneVT()
	case *wire.Reply:
		f.Body = m.CloneVT()
	}
	return f
}
