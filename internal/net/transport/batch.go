package transport

// Batch lets a goroutine that sends many frames in a row write them itself, in one packet for each connection.
// That spares waking a thread for each. It is for clients' connections, and belongs to one goroutine.
type Batch struct{ held []*plainDriver }

// Batcher is a context whose request is started as part of a Batch.
type Batcher interface{ Batch() *Batch }

// Hold keeps back all that is sent on a connection until Flush, which must follow soon. A nil Batch holds nothing.
func (b *Batch) Hold(c *Conn) {
	d, ok := c.driver.(*plainDriver)
	if b == nil || !ok {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.woken {
		c.woken, b.held = true, append(b.held, d)
	}
}

// Flush sends what was held. It does not block.
func (b *Batch) Flush() {
	for _, d := range b.held {
		d.flush()
	}
	b.held = b.held[:0]
}
