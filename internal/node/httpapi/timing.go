package httpapi

import (
	"net/http"
	"strconv"

	"berth.dev/berth/internal/wire"
)

// briefTiming goes with every call. A gateway only reads a request's Timing, so they can share it.
var briefTiming = &wire.Timing{Brief: true}

// setServerTiming says where a call's time went, from when a gateway took it. One that was refused at once has only zeros.
func setServerTiming(w http.ResponseWriter, t *wire.Timing) {
	var total uint64
	var buffer [160]byte
	text := buffer[:0]
	add := func(name string, us uint64) {
		text = strconv.AppendUint(append(append(text, name...), ";dur="...), us/1000, 10)
		text = append(text, '.', byte('0'+us/100%10), byte('0'+us/10%10), byte('0'+us%10), ',', ' ')
		total += us
	}
	add("gateway", sum(t.GetGatewayUs()))
	add("network", sum(t.GetForwardLinkUs(), t.GetHostLinkUs(), t.GetNodeQueuesUs(), t.GetHostQueuesUs()))
	add("queue", sum(t.GetHostUs()))
	add("handler", sum(t.GetHandlerUs()))
	add("save", sum(t.GetOtherSavesUs(), t.GetSaveLinkUs(), t.GetInboxUs(), t.GetCommitUs()))
	add("total", total)
	setHeader(w, "Server-Timing", string(text[:len(text)-len(", ")]))
}

func sum(stages ...uint32) (us uint64) {
	for _, stage := range stages {
		us += uint64(stage)
	}
	return us
}
