package wire

// What a call may ask for and its answer may have got, in the words that users see.
const (
	DurabilityLocal      = "local"
	DurabilityReplicated = "replicated"
)

// Durability says what a call's answer got.
func (m *Reply) Durability() string {
	if m.Replicated {
		return DurabilityReplicated
	}
	return DurabilityLocal
}

// NeedReplicated turns a success that has not waited for the second datacenter into an error. An older node gives one,
// since it ignores the request, and so does the receipt of an actor that has been destroyed since.
func (m *Reply) NeedReplicated() {
	if m.Error == nil && !m.Replicated {
		m.Body, m.Error = nil, &Error{Code: CodeNotReplicated, Detail: UnconfirmedCopy, Maybe: true}
	}
}

// UnconfirmedCopy is the detail of that error.
const UnconfirmedCopy = "the call succeeded, but no node confirmed that its state is in a second datacenter"

// StandbyIsOff is the error of what must be replicated, in a namespace that is not copied.
func StandbyIsOff(namespace string) *Error {
	return Errorf(CodeNotReplicated, "the namespace's state is not copied to a second datacenter: run `berth namespace set %s --standby on`", namespace)
}

// NoStandbyInReach is the error of what must be replicated, in a home that is cut off.
func NoStandbyInReach(home string) *Error {
	return &Error{Code: CodeNotReplicated, Detail: "the actor's home, " + home + ", can reach no other datacenter", CutOff: true}
}

// NoSecondDatacenter is the error of what must be replicated, in a cluster that has only one datacenter.
func NoSecondDatacenter() *Error {
	return Errorf(CodeNotReplicated, "the cluster has only one datacenter, so no state can be copied to a second: `berth dc add` adds one")
}
