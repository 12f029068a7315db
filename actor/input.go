package actor

import "bytes"

const takesJSON = "the input is bytes, and the method takes JSON: send a value, or pass encoded JSON on with callEncoded; only a raw method takes bytes"

// isBytesInput reports whether the caller meant the body as bytes. Read as JSON, the byte 49 would arrive as the number 1.
// A method may still unpack such bytes itself, and give the JSON inside them to a method that it wraps.
func isBytesInput(ctx *Context, body []byte) bool {
	if ctx == nil || ctx.call == nil { // a program's own test has called the method
		return false
	}
	return ctx.call.Request.BytesInput && bytes.Equal(body, ctx.call.Request.Body)
}
