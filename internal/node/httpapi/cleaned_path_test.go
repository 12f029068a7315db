package httpapi

import (
	"net/url"
	"path"
	"testing"

	"berth.dev/berth/internal/wire"
	"berth.dev/berth/test/knownbug"
)

func TestAKeyInThePathReachesNoOtherActorThroughAProxyThatCleansIt(t *testing.T) {
	knownbug.Expect(t, "proxy-changes-key", `it reached "default/counter/report"`)
	decoded, _ := url.PathUnescape("/v1/namespaces/default/actors/counter/%2Freport/call/add")
	b := &backend{reply: new(wire.Reply)}
	if b.do(t, "POST "+path.Clean(decoded), ""); b.got != nil && b.got.Key != "default/counter//report" {
		t.Errorf("it reached %q", b.got.Key)
	}
}
