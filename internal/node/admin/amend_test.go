package admin

import (
	"testing"
	"testing/synctest"

	"berth.dev/berth/internal/wire"
)

func TestANodeThatCouldNeverBeReachedIsNotAdded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newDefiner(3, 0)
		for e, sound := range map[*wire.Enlisted]bool{
			{Address: "[::1]:1", Url: "https://b.example:2", AddressFrom: map[string]string{"a": "10.0.0.1:1"}}: true,

			{Address: "127.0.0.1"}: false, {Address: "b:0"}: false, {Address: " b:1"}: false, {Address: "https://b:1"}: false,
			{Address: "b:1", Url: "b:2"}: false, {Address: "b:1", AddressFrom: map[string]string{"a": "b"}}: false,
		} {
			_, asNode := a.Amend(t.Context(), &wire.Amend{Add: e})
			_, asDatacenter := a.AddDatacenter(t.Context(), &wire.AddDatacenter{Name: "d", Nodes: []*wire.Enlisted{e}})
			if (asNode.GetCode() == wire.CodeBadRequest) == sound || (asDatacenter.GetCode() == wire.CodeBadRequest) == sound {
				t.Errorf("{%v} gives %v, and %v", e, asNode, asDatacenter)
			}
		}
	})
}
