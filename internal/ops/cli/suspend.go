package cli

import (
	"context"
	"fmt"
	"slices"

	"berth.dev/berth/internal/node/status"
)

// Suspend stops a namespace, or lets it resume.
func (s *Session) Suspend(ctx context.Context, name string, suspended bool) error {
	return s.editNamespace(ctx, name, func(n *namespace) { n.Suspended = suspended })
}

// Revoke has a namespace refuse the tokens of some subjects.
func (s *Session) Revoke(ctx context.Context, name string, subjects []string) error {
	return s.editNamespace(ctx, name, func(n *namespace) { n.RevokedSubjects = append(n.RevokedSubjects, subjects...) })
}

// Reinstate undoes Revoke.
func (s *Session) Reinstate(ctx context.Context, name string, subjects []string) error {
	return s.editNamespace(ctx, name, func(n *namespace) {
		for _, subject := range subjects {
			if !slices.Contains(n.RevokedSubjects, subject) {
				fmt.Fprintf(s.Notes, "The subject %q was not revoked.\n", subject)
			}
		}
		n.RevokedSubjects = slices.DeleteFunc(n.RevokedSubjects, func(subject string) bool { return slices.Contains(subjects, subject) })
	})
}

func (s *Session) editNamespace(ctx context.Context, name string, edit func(*namespace)) error {
	var n namespace
	if err := s.get(ctx, namespacePath(name), &n); err != nil {
		return err
	}
	edit(&n)
	return s.putNamespace(ctx, n, NamespaceChange{Name: name})
}

// printBlocks follows a table of namespaces with whom an operator has stopped.
func (s *Session) printBlocks(all []namespace) {
	for _, n := range all {
		if n.Suspended {
			fmt.Fprintf(s.Out, "%s is suspended.\n", n.Name)
		}
		if len(n.RevokedSubjects) > 0 {
			fmt.Fprintf(s.Out, "%s has revoked these subjects: %q\n", n.Name, n.RevokedSubjects)
		}
	}
}

// Top shows the busiest namespaces, and the busiest subjects of each.
func (s *Session) Top(ctx context.Context) error {
	cluster, err := s.Cluster(ctx)
	if err != nil {
		return err
	}
	if s.JSON {
		return s.printJSON(map[string]any{"traffic": append([]status.Traffic{}, cluster.Traffic...)})
	}
	t := table{{"NAMESPACE", "SUBJECT", "REQUESTS/S", "REFUSED/S"}}
	add := func(namespace, subject string, rates status.Rates) {
		t.add(namespace, subject, fmt.Sprintf("%.1f", rates.Requests), fmt.Sprintf("%.1f", rates.Refusals))
	}
	for _, traffic := range cluster.Traffic {
		add(traffic.Namespace, "(all)", traffic.Rates)
		for _, subject := range traffic.Subjects {
			add(traffic.Namespace, subject.Subject, subject.Rates)
		}
	}
	return t.print(s.Out)
}
