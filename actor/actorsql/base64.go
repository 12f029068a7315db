package actorsql

import (
	"bytes"
	"encoding/base64"
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// sqlBase64 replaces the library's own base64, whose text has no terminator: length, like and quote read on into other memory.
// For any argument it gives the bytes that the library's does, since an index may hold those.
func sqlBase64(ctx sqlite3.Context, args ...sqlite3.Value) {
	switch arg := args[0]; arg.Type() {
	case sqlite3.NULL:
	case sqlite3.BLOB:
		if blob := arg.RawBlob(); len(blob) > 0 {
			ctx.ResultText(base64.StdEncoding.EncodeToString(blob))
		}
	case sqlite3.TEXT:
		if text := bytes.TrimRight(bytes.Trim(arg.RawText(), " \t\n\v\f\r"), "="); len(text) > 1 {
			blob, _ := base64.RawStdEncoding.DecodeString(string(text)) // as far as it is valid
			ctx.ResultBlob(blob)
		}
	default:
		ctx.ResultError(errors.New("base64: accepts only blob or text"))
	}
}
