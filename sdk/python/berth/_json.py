"""JSON text, without what the standard library lets through: NaN, infinities and halves of surrogate pairs."""

import json
import math
import re
from typing import Any

from .errors import EncodingError

_ESCAPED_SURROGATE = re.compile(r"\\u[dD][89a-fA-F]")
_MINUS_ZERO = re.compile(r"-0(?![.\deE])")
_SPACE = re.compile(r"[ \t\n\r]*")


def _finite(text: str) -> float:
    if not math.isfinite(number := float(text)):
        raise ValueError("a number is not finite")
    return number


_encode = json.JSONEncoder(ensure_ascii=False, allow_nan=False, check_circular=False, separators=(",", ":")).encode
_decoder = json.JSONDecoder(parse_float=_finite, parse_constant=_finite)
# Go and JavaScript write the float -0.0 so, and an int has no sign for it. This decoder is slower.
_signed_decoder = json.JSONDecoder(
    parse_float=_finite, parse_constant=_finite, parse_int=lambda text: -0.0 if text == "-0" else int(text)
)


def dumps(tree: Any) -> str:
    try:
        return _encode(tree)
    except ValueError:  # the codecs have refused all else
        raise EncodingError("an integer has more digits than Python converts") from None


def loads(text: str) -> Any:
    try:
        tree = (_signed_decoder if _MINUS_ZERO.search(text) else _decoder).decode(text)
    except (ValueError, RecursionError) as error:
        raise EncodingError(f"it is not JSON: {error}") from None
    if _ESCAPED_SURROGATE.search(text):
        to_utf8(dumps(tree))
    return tree


def to_utf8(text: str) -> bytes:
    try:
        return text.encode()
    except UnicodeEncodeError:
        raise EncodingError("some text has half of a surrogate pair, which is not Unicode: use bytes") from None


def from_utf8(data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError:
        raise EncodingError("some text is not UTF-8") from None


def split(text: str) -> dict[str, str]:
    """Returns the text of each member of an object, exactly as it was written."""

    def skip(at: int) -> int:
        space = _SPACE.match(text, at)
        return space.end() if space else at

    members = {}
    try:
        if text[at := skip(0)] != "{":
            raise ValueError
        at = skip(at + 1)
        while text[at] != "}":
            name, at = _decoder.raw_decode(text, at)
            start = skip(skip(at) + 1)
            _, at = _decoder.raw_decode(text, start)
            members[name] = text[start:at]
            if text[at := skip(at)] == ",":
                at = skip(at + 1)
    except (ValueError, IndexError, RecursionError):
        raise EncodingError("it is not a JSON object") from None
    return members


def join(members: dict[str, str]) -> str:
    return "{" + ",".join([f"{_encode(name)}:{text}" for name, text in members.items()]) + "}"
