package limiter

// Weigh is the rule by which namespaces share a limit. It returns what to compare with the limit, for one of so many holders.
// Any may take more while the limit has not been reached. After that, only one may that holds less than an equal part.
// So a namespace that is alone gets the whole limit, and none can keep another from its part. With n holders the total stays
// under about 1 + ln(n) times the limit.
func Weigh(all, own, holders int) int { return min(all, own*holders) }

// Shares counts what each namespace holds of something that is limited. The zero value holds nothing.
type Shares struct {
	byNamespace map[string]int
	total       int
}

// Add counts a change in what a namespace holds.
func (s *Shares) Add(namespace string, n int) {
	if s.byNamespace == nil {
		s.byNamespace = map[string]int{}
	}
	s.total += n
	if s.byNamespace[namespace] += n; s.byNamespace[namespace] == 0 {
		delete(s.byNamespace, namespace)
	}
}

// Total returns what all namespaces hold.
func (s *Shares) Total() int { return s.total }

// Of returns what one namespace holds.
func (s *Shares) Of(namespace string) int { return s.byNamespace[namespace] }

// Admits reports whether a namespace may take more, by the rule of Weigh.
func (s *Shares) Admits(namespace string, limit int) bool {
	return Weigh(s.total, s.byNamespace[namespace], len(s.byNamespace)) < limit
}
