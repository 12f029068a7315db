package wire

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// Protocol is the version of the messages and framing, and OldestProtocol the oldest that this build still speaks.
//
// A field or a kind of frame that an older peer may ignore needs no new version: it skips what it does not know.
// Anything else raises Protocol, and is sent only where Welcome has agreed on that. A release speaks its
// predecessor's protocol too, so that a cluster can be upgraded one process at a time.
const (
	Protocol       = 8
	OldestProtocol = 7
)

// Agree returns the newest protocol that both this node and a dialler speak, or says which of them to upgrade.
func (m *Hello) Agree() (uint32, error) {
	oldest, agreed := cmp.Or(m.OldestProtocol, m.Protocol), min(m.Protocol, Protocol)
	dialler := map[Hello_Role]string{Hello_NODE: "the node that dials it", Hello_HOST: "this host's SDK"}[m.Role]
	dialler = cmp.Or(dialler, "this client's SDK")
	switch {
	case agreed < OldestProtocol:
		return 0, fmt.Errorf("the node needs protocol %d or later, and %s speaks only up to %d: upgrade %[2]s",
			OldestProtocol, dialler, m.Protocol)
	case agreed < oldest:
		return 0, fmt.Errorf("%s needs protocol %d or later, and the node speaks only up to %d: upgrade the cluster first, one release at a time",
			dialler, oldest, Protocol)
	}
	return agreed, nil
}

// NeedCurrentSDK returns an error unless a connection's first heartbeat is from a host of release 0.3.0 or later. An earlier one
// would repeat calls that a later one has recorded. Nothing in a Hello tells 0.2.0 from 0.3.0, but only the latter says both of these.
func (m *Heartbeat) NeedCurrentSDK() *Error {
	if m.KnowsTasks && m.KeepsAlarmKeys {
		return nil
	}
	return Errorf(CodeNotUpgraded, "the node needs hosts to have the SDK of release 0.3.0 or later, and this host's is earlier: upgrade this host's SDK")
}

// FirstProtocol is that of release 0.1.0, whose clients still speak it.
const FirstProtocol = 7

// InFirstProtocol returns a message as that release must get it. It takes an error's code for final unless it knows it.
func InFirstProtocol(m Message) Message {
	type failure interface {
		proto.Message
		GetError() *Error
	}
	failed, ok := m.(failure)
	if !ok || failed.GetError().GetCode() != CodeNotReplicated {
		return m
	}
	failed = proto.CloneOf(failed)
	failed.GetError().Code = CodeUnavailable
	return failed.(Message)
}
