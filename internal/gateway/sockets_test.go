package gateway

import (
	"strings"
	"testing"

	"berth.dev/berth/internal/wire"
)

// Anything more would let a caller forge a connection's messages, or close it.
func TestTheOnlySocketEventThatIsTakenIsAHostsLostSend(t *testing.T) {
	id := strings.Repeat("0", wire.IDLength)
	for kind := wire.SocketEvent_KIND_UNSPECIFIED; kind <= wire.SocketEvent_LOST_SEND; kind++ {
		for _, chain := range [][]string{nil, {id}} {
			s, m, refused := newStage(t), call(), false
			m.Id, m.Chain, m.Method, m.Body = id, chain, wire.SocketMethod, wire.Marshal(&wire.SocketEvent{Kind: kind})
			s.g.Submit(s.now, m, func(reply *wire.Reply) { refused = reply.Error.GetCode() == wire.CodeBadRequest })
			if taken := kind == wire.SocketEvent_LOST_SEND && chain != nil; refused == taken {
				t.Errorf("%v with the chain %v: refused is %t", kind, chain, refused)
			}
		}
	}
}
