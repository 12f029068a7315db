package wire

import (
	"bytes"
	"slices"
)

// The range of the entries that can be loaded on demand: the handlers' keys, without the typed state, and then tasks' values.
const (
	FirstLazyKey = string(UserPrefix) + "\x00"
	LazyKeysEnd  = string(UserPrefix + 1)
	LazyEnd      = string(TaskValuePrefix + 1)
)

const (
	// SmallEntry is the largest that a page brings without having been asked for so many bytes.
	SmallEntry = 32 << 10
	// MaxMeasured bounds the keys whose sizes one ReadPage asks for.
	MaxMeasured = 512

	// A home measures until it has made so many seeks, or has been through so many bytes.
	maxSeeks, maxMeasuredBytes = 32, 1 << 20
	// It steps over so many entries between two keys before it prefers a seek.
	maxSteps = 16
)

// Scanner visits an actor's entries in [from, to) until visit returns false. The slices are valid only during the visit.
type Scanner func(from, to []byte, reverse bool, visit func(key, value []byte) bool)

func (m *ReadPage) check() *Error {
	outside := func(key []byte) bool {
		return len(key) > MaxEntryKey+1 || string(key) < FirstLazyKey || string(key) > LazyEnd
	}
	if outside(m.From) || outside(m.To) || len(m.Measure) > MaxMeasured || slices.ContainsFunc(m.Measure, outside) {
		return Errorf(CodeBadRequest, "a page is of handlers' keys or tasks' values, and measures at most %d", MaxMeasured)
	}
	return nil
}

// Answer reads the page that is asked for. It also returns the work that took: its seeks, and the bytes that it has been through.
func (m *ReadPage) Answer(scan Scanner) (page *Page, seeks, read int) {
	page = &Page{Id: m.Id, Generation: m.Generation, Number: m.Number}
	if len(m.Measure) > 0 {
		seeks, read = m.measure(scan, page)
		return page, seeks, read
	}
	page.From, page.To = m.From, m.To
	room := min(int(m.Bytes), PageBytes)
	scan(m.From, m.To, m.Reverse, func(key, value []byte) bool {
		size := int(EntrySize(len(key)-1, len(value)))
		read += size
		if size <= room || len(page.Entries) == 0 && (size <= int(m.Bytes) || size <= SmallEntry && m.startsAt(key)) {
			both := slices.Concat(key, value)
			page.Entries, room = append(page.Entries, &Entry{Key: both[:len(key):len(key)], Value: both[len(key):]}), room-size
			return true
		}
		if page.NextBytes = uint32(size); m.Reverse {
			page.From = append(bytes.Clone(key), 0)
		} else {
			page.To = bytes.Clone(key)
		}
		return false
	})
	return page, 1, read
}

// startsAt reports whether a page without this key would be of an empty range.
func (m *ReadPage) startsAt(key []byte) bool {
	if m.Reverse {
		return string(key)+"\x00" == string(m.To)
	}
	return bytes.Equal(key, m.From)
}

// measure adds up sizes. If the last key that it gets to has no entry, the page also says how far there is none,
// so that a handler which appends key after key need not ask again.
func (m *ReadPage) measure(scan Scanner, page *Page) (seeks, read int) {
	left := m.Measure
	for ; len(left) > 0 && seeks < maxSeeks && read < maxMeasuredBytes; seeks++ {
		steps, ended := 0, true
		pass := func(key []byte) {
			if n, _ := slices.BinarySearchFunc(left, key, bytes.Compare); n > 0 {
				page.From, page.To, left, steps = left[0], bytes.Clone(key), left[n:], 0
			}
		}
		scan(left[0], m.To, false, func(key, value []byte) bool {
			size := EntrySize(len(key)-1, len(value))
			if pass(key); len(left) > 0 && bytes.Equal(left[0], key) {
				page.MeasuredBytes, left, steps = page.MeasuredBytes+size, left[1:], 0
			}
			steps, read = steps+1, read+int(size)
			ended = len(left) > 0 && steps <= maxSteps && read < maxMeasuredBytes
			return ended
		})
		if ended {
			pass(m.To)
		}
	}
	page.Measured = uint32(len(m.Measure) - len(left))
	return seeks, read
}
