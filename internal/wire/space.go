package wire

// Space is how much disk space a shard has left. It is that of the fullest replica in the majority that has most.
// The store keeps a reserve for compactions, the log, deletes and Berth's own records: see journal/full-disk.md.
type Space struct {
	// Node names that replica.
	Node string
	// GrowRoom is the free space above the reserve. Without any, nothing may be created or grow.
	GrowRoom int64
	// WriteRoom is GrowRoom plus the part of the reserve that overwrites may use. Without any, only deletes are taken.
	WriteRoom int64
	// Reserve is the size of the reserve.
	Reserve int64
}

// RefusesGrowth reports whether creates, and writes that grow an actor, are refused. A nil Space has room.
func (s *Space) RefusesGrowth() bool { return s != nil && s.GrowRoom <= 0 }

// RefusesCopies reports whether other datacenters' copies are refused, so that they cannot take the room that this one's own
// actors need. The reserve grows with the store, so this keeps free about a fifth of what the store may use, and 1.5 GiB.
func (s *Space) RefusesCopies() bool { return s != nil && s.GrowRoom <= 3*s.Reserve }

// RefusesWrites reports whether overwrites are refused too.
func (s *Space) RefusesWrites() bool { return s != nil && s.WriteRoom <= 0 }

// Refusal is the error of a request for which there is no space.
// It starts with the node, since a WebSocket's close has room for only the start of a message.
func (s *Space) Refusal() *Error {
	consequence := "is nearly full, so writes are slowed"
	switch {
	case s.RefusesWrites():
		consequence = "is full, so only reads, deletes and destroys work"
	case s.RefusesGrowth():
		consequence = "is full, so nothing may be created or grow, and other writes are slowed"
	}
	return Errorf(CodeDiskFull, "the disk of %s %s; destroy actors, delete state, or add disk space or nodes", s.Node, consequence)
}

// CodeInDoubt returns the code with which to report an error, if its request may have taken effect. "disk_full" says that a
// request was refused, which is not known of one that has an attempt in doubt.
func CodeInDoubt(code string) string {
	if code == CodeDiskFull {
		return CodeUnavailable
	}
	return code
}
