package status

import (
	"cmp"
	"math"
	"slices"

	"berth.dev/berth/internal/wire"
)

// A report, and the status, list only so many of the busiest namespaces, and so many subjects of each.
const maxNamespaces, maxSubjects = 32, 8

// Traffic is what a namespace has asked of all the nodes that answered, over the last few seconds.
type Traffic struct {
	Namespace string `json:"namespace"`
	Rates
	Subjects []SubjectTraffic `json:"subjects,omitempty"`
}

// SubjectTraffic is one subject's part of a namespace's Traffic.
type SubjectTraffic struct {
	Subject string `json:"subject"`
	Rates
}

// Rates counts refused requests among the requests too.
type Rates struct {
	Requests float64 `json:"requests_per_second"`
	Refusals float64 `json:"refusals_per_second"`
}

// Busiest sorts namespaces and their subjects in place, and keeps the busiest of each.
func Busiest(namespaces []*wire.Traffic) []*wire.Traffic {
	for _, namespace := range namespaces {
		namespace.Subjects = top(namespace.Subjects, maxSubjects)
	}
	return top(namespaces, maxNamespaces)
}

func top(all []*wire.Traffic, count int) []*wire.Traffic {
	slices.SortFunc(all, func(a, b *wire.Traffic) int {
		return cmp.Or(cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(a.Name, b.Name))
	})
	return all[:min(len(all), count)]
}

// sumByName adds up the entries that have the same name, and likewise their subjects. It changes none of them.
func sumByName(entries []*wire.Traffic) (sums []*wire.Traffic) {
	byName := map[string]*wire.Traffic{}
	for _, entry := range entries {
		sum := byName[entry.Name]
		if sum == nil {
			sum = &wire.Traffic{Name: entry.Name}
			byName[entry.Name], sums = sum, append(sums, sum)
		}
		sum.RequestsPerSecond += entry.RequestsPerSecond
		sum.RefusalsPerSecond += entry.RefusalsPerSecond
		sum.Subjects = append(sum.Subjects, entry.Subjects...)
	}
	for _, sum := range sums {
		sum.Subjects = sumByName(sum.Subjects)
	}
	return sums
}

func (a *assembly) traffic() (all []Traffic) {
	var reported []*wire.Traffic
	for _, node := range a.cluster.Nodes() {
		reported = append(reported, a.reports[node].GetTraffic()...)
	}
	for _, namespace := range Busiest(sumByName(reported)) {
		traffic := Traffic{Namespace: namespace.Name, Rates: ratesOf(namespace)}
		for _, subject := range namespace.Subjects {
			traffic.Subjects = append(traffic.Subjects, SubjectTraffic{subject.Name, ratesOf(subject)})
		}
		all = append(all, traffic)
	}
	return all
}

func ratesOf(t *wire.Traffic) Rates {
	return Rates{math.Round(10*t.RequestsPerSecond) / 10, math.Round(10*t.RefusalsPerSecond) / 10}
}

// NoteSuspended adds a warning, so that a suspension is not forgotten.
func (s *Status) NoteSuspended(namespace string) {
	s.Problems = append(s.Problems, Problem{
		Severity: Warning,
		Summary:  "The namespace " + namespace + " is suspended.",
		Advice:   "Its requests are refused, and its alarms wait. To end that, run `berth namespace resume " + namespace + "`.",
	})
}
