package transport

// recordHeader is the length of a TLS record's header, whose last two bytes give the length of the rest.
const recordHeader = 5

// recordCutter follows where the TLS records in a stream end.
//
// TLS does not say whether it holds more than it has returned, so each packet would cost one more read, which allocates and fails.
// But if it is given only one record at a time, a read that does not fill its buffer has emptied it.
type recordCutter struct {
	header int // the bytes of the current record's that have passed
	left   int // the bytes after that. While the header is incomplete, what has passed of their number.
}

// cut passes over the start of data, up to the end of the current record at most, and returns its length. If r is nil, that is all of it.
func (r *recordCutter) cut(data []byte) (n int) {
	if r == nil {
		return len(data)
	}
	for ; r.header < recordHeader && n < len(data); r.header, n = r.header+1, n+1 {
		r.left = (r.left<<8 | int(data[n])) & 0xffff
	}
	if r.header < recordHeader {
		return n
	}
	body := min(r.left, len(data)-n)
	if r.left -= body; r.left == 0 {
		r.header = 0
	}
	return n + body
}
