package wire

import "fmt"

// Reason says why an actor was last quarantined, for its callers and for operators.
func (s *Suspect) Reason() string {
	return fmt.Sprintf("%d hosts died under it, the last (%s) while it ran %q", s.Quarantines+1, s.Host, s.Method)
}
