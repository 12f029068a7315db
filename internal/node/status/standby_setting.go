package status

import "fmt"

// NoteUnchosenStandby warns of namespaces for which no operator has said whether their state may be copied.
func (s *Status) NoteUnchosenStandby(namespaces []string) {
	if len(namespaces) == 0 {
		return
	}
	const named = 5
	if more := len(namespaces) - named; more > 0 {
		namespaces = append(namespaces[:named:named], fmt.Sprintf("%d more", more))
	}
	s.Problems = append(s.Problems, Problem{
		Severity: Warning,
		Summary:  fmt.Sprintf("The state of %s is kept only in each actor's home, and is lost if that datacenter is destroyed.", list(namespaces)),
		Advice: fmt.Sprintf("Run `berth namespace set %s --standby on` to copy it to a second datacenter, which doubles its disk space "+
			"and may take it across a border. `--standby off` ends this warning too.", namespaces[0]),
	})
}
