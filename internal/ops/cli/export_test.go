package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"berth.dev/berth/internal/node/httpapi"
	"berth.dev/berth/internal/wire"
)

func TestAnActorOfASuspendedNamespaceIsExported(t *testing.T) {
	actor, node := actorWith("k", &wire.Entry{Key: []byte("u")}), http.NewServeMux()
	node.HandleFunc("/v1/namespaces/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"code": "namespace_suspended", "detail": "suspended"}`, http.StatusForbidden)
	})
	node.HandleFunc("/v1/admin/namespaces/", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"id": "`+actor.Id+`"}`) })
	node.HandleFunc(httpapi.BackupPath, func(w http.ResponseWriter, _ *http.Request) {
		data := wire.Marshal(&wire.Bundle{Home: "a", Beat: 5, Actors: []*wire.ActorState{actor}})
		_, _ = w.Write(wire.Marshal(&wire.BackedUp{Cluster: "one", Datacenter: "a", Shards: 1, Beat: 5, Data: data}))
	})
	server := httptest.NewServer(node)
	defer server.Close()
	s := &Session{Target: Target{URL: server.URL}, Out: io.Discard, Notes: t.Output()}
	namespace, name, key := wire.SplitKey(actor.Key)
	if err := s.Export(t.Context(), Actor{Namespace: namespace, Name: name, Key: key}, 1e3); err != nil {
		t.Fatal(err)
	}
}
