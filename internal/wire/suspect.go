package wire

import "fmt"

// Reason says why an actor was last quarantined, for its callers and for operators.
func (s *Suspect) Reason() string {
	return fmt.Sprintf("it lost one host after another, the last (%s) while it ran %q", s.Host, s.Method)
}
