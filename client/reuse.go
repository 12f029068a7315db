package client

import (
	"context"

	"berth.dev/berth/internal/base/limiter"
	"berth.dev/berth/internal/wire"
)

// newRequest returns an empty request, which is one that was released if there is any.
func (c *Client) newRequest() *request {
	if r, ok := c.released.Get().(*request); ok {
		return r
	}
	return &request{client: c, over: make(chan struct{}, 1)}
}

// isReusable reports whether nothing but its caller can still refer to a request that a reply has just ended. It needs the
// stripe's lock. A timer, a sweep or the queue of large calls might otherwise act on the request that next has its memory.
func (r *request) isReusable(s *stripe) bool {
	return !r.hasRested && s.sweeps == 0 && !limiter.IsLarge(r.plan.BodySize())
}

// release is called by the last to use a request.
func (r *request) release() {
	if r.reusable {
		*r = request{client: r.client, over: r.over}
		r.client.released.Put(r)
	}
}

// recycle follows the callback that was given a reply's result. The body is the caller's, unless it only borrowed that.
func recycle(ctx context.Context, reply *wire.Reply) {
	if caller, ok := ctx.(wire.BodyBorrower); !ok || !caller.BorrowsBerthReply() {
		reply.Body = nil
	}
	reply.Recycle()
}
