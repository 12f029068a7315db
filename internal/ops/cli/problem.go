package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"berth.dev/berth/internal/wire"
)

// The exit codes, besides 0, and 1 for any other failure. ExitCodes explains them.
const (
	exitNotFound = iota + 3
	exitActorFailed
	exitUnavailable
	exitInDoubt
	exitUnhealthy
)

// ExitCodes is for the commands' help.
const ExitCodes = `Exit codes:

  0   done
  1   any other failure
  3   the key has no actor, or not the one that --id names
  4   the actor itself failed, and saved nothing
  5   not done, and trying again may succeed
  6   it may have taken effect, or may yet
  7   the status has an error (a warning alone gives 0)
  8   the node was removed or replaced, and must not be started again as it is
  80  the command line is wrong`

// Problem is a request's failure, as the node gave it if one did.
type Problem struct {
	Code      string `json:"code"`
	Detail    string `json:"detail"`
	Retryable bool   `json:"retryable"`
	Executed  string `json:"executed"`
	// The actor that a request may have reached, and the key under which it can be repeated there.
	ID             string `json:"id,omitempty"`
	IdempotencyKey string `json:"idempotency_key,omitempty"`

	ofActor bool // the request was an Action
	cause   error
}

func problemIn(node string, response *http.Response, body []byte) error {
	p := &Problem{ID: response.Header.Get("Berth-Actor-Id")}
	if json.Unmarshal(body, p) != nil || p.Code == "" {
		return fmt.Errorf("%s answered %s, and not as a Berth node would", node, response.Status)
	}
	return p
}

func unanswered(cause error, acts bool) *Problem {
	p := &Problem{Code: wire.CodeUnavailable, Detail: "no answer came: " + cause.Error(), Retryable: true, Executed: "no", cause: cause}
	if acts {
		p.Executed = "maybe"
	}
	return p
}

func (p *Problem) inDoubt() bool { return p.Executed == "maybe" }

func (p *Problem) Unwrap() error { return p.cause }

func (p *Problem) Error() string {
	text := fmt.Sprintf("%s (%s)", printable(p.Detail), p.Code)
	if !p.inDoubt() {
		return text
	}
	if text += "\nIt may have taken effect, or may yet."; !p.ofActor {
		return text
	}
	if text += " To repeat it safely, add"; p.IdempotencyKey != "" {
		text += " --idempotency-key " + p.IdempotencyKey
	}
	return text + " --id " + cmp.Or(p.ID, "ID, with the ID that the actor had")
}

// ExitCode is what the process should exit with.
func (p *Problem) ExitCode() int {
	switch code := p.Code; {
	case p.inDoubt():
		return exitInDoubt
	case code == wire.CodeNotFound, code == wire.CodeStaleActor:
		return exitNotFound
	case code == wire.CodeActorError, code == wire.CodeActorPanic, code == wire.CodeActorTimeout:
		return exitActorFailed
	case p.Retryable:
		return exitUnavailable
	}
	return 1
}

// repeatable takes the doubt out of a failure that a repeat of the command will settle.
func repeatable(err error) error {
	if p, ok := errors.AsType[*Problem](err); ok && p.inDoubt() {
		p.Executed = ""
	}
	return err
}

func retryable(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Retryable
}
