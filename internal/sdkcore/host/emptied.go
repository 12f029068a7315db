package host

// emptied has the ranges of keys that a call has deleted all of, as its scans have found: the end of each, under its start.
// A handler that drains a queue would otherwise step over all its earlier deletions for each key. It may be nil.
type emptied struct{ ends ordered[string] }

// skip returns what is left of a range after any empty part at which its reading starts.
func (e *emptied) skip(r Range) Range {
	if e == nil {
		return r
	}
	if r.Reverse {
		if span, ok := e.ends.before(r.To); ok && span.value >= r.To {
			r.To = span.key
		}
	} else if span, ok := e.ends.before(r.From + "\x00"); ok {
		r.From = max(r.From, span.value)
	}
	return r
}

// with adds a range, and joins it to those that it touches.
func (e *emptied) with(from, to string) *emptied {
	if e == nil {
		e = new(emptied)
	}
	if span, ok := e.ends.before(from); ok && span.value >= from {
		from = span.key
	}
	if span, ok := e.ends.before(to + "\x00"); ok {
		to = max(to, span.value)
	}
	e.ends.deleteRange(from, to)
	e.ends.put(from, to)
	return e
}

// fill takes out a key that has been given a value.
func (e *emptied) fill(key string) {
	if e == nil {
		return
	}
	if span, ok := e.ends.before(key + "\x00"); ok && key < span.value {
		e.ends.put(span.key, key)
		e.ends.put(key+"\x00", span.value)
	}
}
