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
func Busiest(namespaces []*wire.NamespaceTraffic) []*wire.NamespaceTraffic {
	for _, namespace := range namespaces {
		slices.SortFunc(namespace.Subjects, busiestFirst)
		namespace.Subjects = namespace.Subjects[:min(len(namespace.Subjects), maxSubjects)]
	}
	slices.SortFunc(namespaces, func(a, b *wire.NamespaceTraffic) int { return busiestFirst(a.Total, b.Total) })
	return namespaces[:min(len(namespaces), maxNamespaces)]
}

func busiestFirst(a, b *wire.Traffic) int {
	return cmp.Or(cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(a.Name, b.Name))
}

// sumByName adds up the entries that have the same name. It changes none of them.
func sumByName(entries []*wire.Traffic) (sums []*wire.Traffic) {
	byName := map[string]*wire.Traffic{}
	for _, entry := range entries {
		sum := byName[entry.GetName()]
		if sum == nil {
			sum = &wire.Traffic{Name: entry.GetName()}
			byName[sum.Name], sums = sum, append(sums, sum)
		}
		sum.RequestsPerSecond += entry.GetRequestsPerSecond()
		sum.RefusalsPerSecond += entry.GetRefusalsPerSecond()
	}
	return sums
}

// sumReports adds up what all the nodes have reported for each namespace and subject.
func (a *assembly) sumReports() (sums []*wire.NamespaceTraffic) {
	var totals []*wire.Traffic
	subjects := map[string][]*wire.Traffic{}
	for _, node := range a.cluster.Nodes() {
		for _, namespace := range a.reports[node].GetTraffic() {
			name := namespace.Total.GetName()
			totals, subjects[name] = append(totals, namespace.Total), append(subjects[name], namespace.Subjects...)
		}
	}
	for _, total := range sumByName(totals) {
		sums = append(sums, &wire.NamespaceTraffic{Total: total, Subjects: sumByName(subjects[total.Name])})
	}
	return sums
}

func (a *assembly) traffic() (all []Traffic) {
	for _, namespace := range Busiest(a.sumReports()) {
		traffic := Traffic{Namespace: namespace.Total.Name, Rates: ratesOf(namespace.Total)}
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
