package kv

// termOver is what a TermReader panics with.
type termOver struct{}

func (termOver) Error() string { return "kv: a read outlasted its term, outside DuringTerm" }

// TermReader returns a Reader for one leader's term. A leader hears that it is deposed only between turns, while its replica
// goes on to apply what its successor commits. It would take that for its own past.
//
// So a read shows nothing once over reports true, and instead ends the work that DuringTerm is running. Over must be
// safe on any goroutine, and must become true before r shows anything of a later term, or is erased.
func TermReader(r Reader, over func() bool) Reader { return &termReader{r, over} }

// DuringTerm calls work, and reports false if that was cut short because it read from a TermReader whose term was over.
// Whatever work was changing is then half changed, and must be dropped with the term.
func DuringTerm(work func()) (finished bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != (termOver{}) {
			panic(cause)
		}
	}()
	work()
	return true
}

type termReader struct {
	data Reader
	over func() bool
}

// check must follow a read. If it came first, the term could end between the two.
func (r *termReader) check() {
	if r.over() {
		panic(termOver{})
	}
}

func (r *termReader) Get(key []byte) ([]byte, bool) {
	value, ok := r.data.Get(key)
	r.check()
	return value, ok
}

func (r *termReader) InMemory(key []byte) bool { return InMemory(r.data, key) }

func (r *termReader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	r.data.Scan(from, to, func(key, value []byte) bool { return !r.over() && visit(key, value) })
	r.check()
}

func (r *termReader) ScanBack(from, to []byte, visit func(key, value []byte) bool) {
	ScanBack(r.data, from, to, func(key, value []byte) bool { return !r.over() && visit(key, value) })
	r.check()
}

// Cursor checks only once, since a cursor keeps the moment at which it was opened.
func (r *termReader) Cursor(from, to []byte) Cursor {
	c := OpenCursor(r.data, from, to)
	if r.over() {
		c.Close()
		panic(termOver{})
	}
	return c
}
