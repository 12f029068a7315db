package wire

// Retired has a bit for each datacenter that has been retired.
func (c *Closure) Retired() (bits uint32) {
	for _, r := range c.GetRetirements() {
		bits |= 1 << r.Datacenter
	}
	return bits
}
