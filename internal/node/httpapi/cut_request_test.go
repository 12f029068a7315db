package httpapi

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"berth.dev/berth/internal/net/limit"
	"berth.dev/berth/internal/wire"
)

// lastAnswerTo returns the last response to a connection that gives some pieces of text and then fails, and how many there were.
func lastAnswerTo(failure error, pieces ...string) (last string, count int) {
	conn := &script{pieces: slices.Clone(pieces), failure: failure, closed: make(chan struct{})}
	tenants := limit.NewTenants(8, func(string) *wire.Limits { return nil })
	_ = NewServer(Handler(new(echo), nil)).Serve(Guard(&scriptListener{script: conn}, nil, tenants)) // it always fails
	responses := strings.Split(conn.written.String(), "\r\nContent-Type: ")
	return responses[len(responses)-1], len(responses) - 1
}

func TestARequestThatIsCutShortIsRefusedAsRetryable(t *testing.T) {
	plain := post("k/call/add", "", "body")
	chunked := "POST " + actors + "k/call/add HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n"
	for code, failure := range map[string]error{wire.CodeUnavailable: io.EOF, wire.CodeTimeout: os.ErrDeadlineExceeded} {
		for _, request := range []string{plain, chunked} {
			for at := 1; at < len(request); at++ {
				// After a first call, a plain one whose head is whole is served directly.
				for before, pieces := range [][]string{{request[:at]}, {plain, request[:at]}} {
					answer, count := lastAnswerTo(failure, pieces...)
					if count == before && !strings.Contains(request[:at], "\r\n\r\n") {
						continue // net/http hangs up on some heads, which is no refusal either
					}
					for _, want := range []string{`"code":"` + code + `"`, `"retryable":true`, `"executed":"no"`} {
						if !strings.Contains(answer, want) {
							t.Fatalf("%q and then %v got %s", pieces, failure, answer)
						}
					}
				}
			}
		}
	}
}

func TestAMalformedRequestIsNotTakenForOneThatWasCutShort(t *testing.T) {
	for _, malformed := range []string{
		post("%zz/call/add", "", ""),
		"POST " + actors + "k/call/add HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
	} {
		// After a request, net/http ends its own watch for a close with a read that times out.
		w := dialDirect(t)
		w.send(post("k/call/add", "", "body") + malformed)
		w.read()
		if answer, _ := io.ReadAll(w.responses); !strings.Contains(string(answer), `"code":"bad_request"`) {
			t.Errorf("%q got %s", malformed, answer)
		}
	}
}
