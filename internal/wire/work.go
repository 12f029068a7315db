package wire

const (
	// OwedMethod is the method by which a host asks whether some Work may still be repeated. Every kind has it, and none lists it.
	// Its body is the Work, and its reply "true" or "false".
	OwedMethod = "$owed"
	// MaxWork bounds Request.Work, which has a full key and the name of an alarm or a step.
	MaxWork = 4 << 10
	// OnlyReadsPrefix comes before the method that a host is given for a call with OnlyReads.
	OnlyReadsPrefix = "?"
)
