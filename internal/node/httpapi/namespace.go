package httpapi

import (
	"net/http"
	"slices"

	"berth.dev/berth/internal/tenant/auth"
	"berth.dev/berth/internal/wire"
)

// NamespacesPath lists the namespaces. Each is below it.
const NamespacesPath = "/v1/admin/namespaces"

// Namespace is a namespace's record. In a PUT, Version is the one that it replaces, or 0 for none.
type Namespace struct {
	Name    string       `json:"name,omitempty"`
	Version uint64       `json:"version"`
	Limits  *wire.Limits `json:"limits,omitempty"`
	Origins []string     `json:"origins,omitempty"`
	// Standby is "on" or "off", or empty if the namespace predates the choice. In a PUT, empty leaves it as it is.
	Standby string `json:"standby,omitempty"`
	// Datacenters are the only ones that may hold its state. In a PUT, nil leaves them as they are, and an empty list allows any.
	Datacenters []string `json:"datacenters,omitzero"`
	// An operator stops a whole namespace with Suspended, and some of its callers with RevokedSubjects.
	Suspended       bool     `json:"suspended,omitempty"`
	RevokedSubjects []string `json:"revoked_subjects,omitempty"`
	// Quotas and Usage are only in answers. The quotas are those in force, whether set or by default.
	Quotas map[string]int64 `json:"quotas,omitempty"`
	Usage  wire.Use         `json:"usage"`
	// Unconfirmed lists, in the answer to a PUT, the datacenters that will learn of it only once they can be reached.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
}

var standbyWords = []string{wire.StandbyUnchosen: "", wire.StandbyOn: "on", wire.StandbyOff: "off"}

// Namespaces is the list of all.
type Namespaces struct {
	Namespaces []Namespace `json:"namespaces"`
}

func (h *handler) namespaceOf(record *wire.Namespace) Namespace {
	n := Namespace{Name: record.Name, Version: record.Version, Limits: record.Limits, Origins: record.Origins}
	n.Suspended, n.RevokedSubjects = record.Suspended, record.RevokedSubjects
	if int(record.Standby) < len(standbyWords) { // a later release may have more
		n.Standby = standbyWords[record.Standby]
	}
	if record.Datacenters != 0 {
		n.Datacenters = h.backend.Cluster().Names(wire.Within(record.Datacenters))
	}
	n.Quotas, n.Usage = h.backend.Namespaces().QuotasOf(record).ByName(), h.backend.Usage(record.Name)
	return n
}

func (h *handler) serveNamespaces(w http.ResponseWriter, _ *http.Request, _ target) {
	var all Namespaces
	for _, record := range h.backend.Namespaces().Live() {
		all.Namespaces = append(all.Namespaces, h.namespaceOf(record))
	}
	h.answerFromMemory(w, all)
}

func (h *handler) serveNamespace(w http.ResponseWriter, _ *http.Request, t target) {
	if record := h.backend.Namespaces().Get(t.namespace); record != nil {
		h.answerFromMemory(w, h.namespaceOf(record))
	} else {
		refuse(w, notHeardYet())
	}
}

func (h *handler) answerFromMemory(w http.ResponseWriter, answer any) {
	if !h.backend.Namespaces().Complete() {
		refuse(w, notHeardYet())
		return
	}
	write(w, http.StatusOK, "application/json", marshal(answer))
}

func notHeardYet() *wire.Error {
	return wire.Errorf(wire.CodeUnavailable, "this node has yet to hear from shard 0 which namespaces there are")
}

func (h *handler) defineNamespace(w http.ResponseWriter, r *http.Request, t target) {
	var want Namespace
	if err := readObject(w, r, &want, 8*wire.MaxNamespaceBytes); err != nil { // JSON may spell one byte as six
		refuse(w, err)
		return
	}
	if err := auth.CheckOrigins(want.Origins); err != nil {
		refuse(w, badRequest("%v", err))
		return
	}
	if slices.Contains(want.RevokedSubjects, "") {
		refuse(w, badRequest("a revoked subject cannot be empty: a token with no sub is ended by withdrawing its key"))
		return
	}
	standby := slices.Index(standbyWords, want.Standby)
	if standby < 0 {
		refuse(w, badRequest(`standby is "on" or "off"`))
		return
	}
	if want.Limits.SizeVT() == 0 {
		want.Limits = nil // so that a repeat is the same record, however it says "none"
	}
	record := &wire.Namespace{Name: t.namespace, Version: want.Version + 1, Limits: want.Limits, Origins: want.Origins}
	record.Suspended, record.RevokedSubjects = want.Suspended, slices.Compact(slices.Sorted(slices.Values(want.RevokedSubjects)))
	record.Standby = wire.StandbyChoice(standby)
	if err := h.listDatacenters(record, want.Datacenters); err != nil {
		refuse(w, err)
		return
	}
	unconfirmed, err := h.backend.Define(r.Context(), record)
	if err != nil {
		refuse(w, err)
		return
	}
	answer := h.namespaceOf(record)
	answer.Unconfirmed = unconfirmed
	write(w, http.StatusOK, "application/json", marshal(answer))
}

// listDatacenters puts a request's list in a record, if it has one.
func (h *handler) listDatacenters(record *wire.Namespace, names []string) *wire.Error {
	if names != nil {
		record.DatacentersVersion = record.Version
	}
	sure := h.backend.SureOfDatacenters()
	for _, name := range names {
		dc, known := h.backend.Cluster().DC(name)
		switch {
		case !known && sure:
			return wire.UnknownDatacenter(name)
		case !known:
			return wire.UnheardDatacenter(name)
		}
		record.Datacenters |= 1 << dc
	}
	return nil
}

func (h *handler) deleteNamespace(w http.ResponseWriter, r *http.Request, t target) {
	// A proxy that cleans paths, or a variable that is not set, must not turn some other DELETE into this one.
	var confirmed Confirmation
	err := readOptions(w, r, &confirmed)
	if err == nil && confirmed.Name != t.namespace {
		err = badRequest(`to delete the namespace and all its actors, send {"name": %.64q}`, t.namespace)
	}
	var waiting string
	if err == nil {
		waiting, err = h.backend.DeleteNamespace(r.Context(), t.namespace)
	}
	answerJSON(w, Progress{waiting == "", waiting}, err)
}
