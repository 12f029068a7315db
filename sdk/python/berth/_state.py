"""The typed state: decoded afresh for each call, so that one which fails or runs on leaves no trace."""

import dataclasses
import threading
import types
import typing
from collections import OrderedDict
from functools import cached_property
from typing import Any

from . import _json, _shared
from ._codec import DEFERRED, Codec, Dataclass, codec_for, explained, same
from ._unknown import keep_unknown
from .errors import EncodingError

LARGE_STATE = 4 << 10
"""A state of more bytes is kept here between calls. internal/ops/sidecar/states.go has the same."""

_LARGE_FIELD = 1 << 10
_CACHE_BYTES = 64 << 20


class Saved:
    """A state as it is stored. It is empty if the actor has saved none."""

    def __init__(self, data: bytes) -> None:
        self.data = data

    @cached_property
    def members(self) -> dict[str, str]:
        return _json.split(_json.from_utf8(self.data)) if self.data else {}


class Cache:
    """Keeps each actor's last large state under the host's tag for it, and forgets the least recently used."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._states: OrderedDict[str, tuple[int, Saved]] = OrderedDict()
        self._bytes = 0

    def get(self, actor_id: str, tag: int) -> Saved | None:
        with self._lock:
            known, saved = self._states.get(actor_id, (0, None))
            if known != tag:
                return None
            self._states.move_to_end(actor_id)
            return saved

    def put(self, actor_id: str, tag: int, saved: Saved) -> None:
        with self._lock:
            if old := self._states.pop(actor_id, None):
                self._bytes -= len(old[1].data)
            self._states[actor_id] = tag, saved
            self._bytes += len(saved.data)
            while self._bytes > _CACHE_BYTES:
                self._bytes -= len(self._states.popitem(last=False)[1][1].data)


class Layout:
    """How one kind's state is decoded, and what is to be saved of it afterwards. This one takes it whole."""

    def __init__(self, of: Any) -> None:
        self._codec = codec_for(of)
        self._new = typing.get_origin(of) or of

    def check(self) -> None:
        try:
            new = self._new()
        except (TypeError, ValueError) as error:
            raise TypeError(
                f"a new actor starts with {self._new.__name__}(), so every field needs a default"
            ) from error
        self._codec.dumps(new, "a new actor's state")

    def decode(self, saved: Saved, wanted: set[str]) -> Any:
        return self._codec.loads(_json.from_utf8(saved.data), "state") if saved.data else self._new()

    def change(self, saved: Saved, given: Any, state: Any) -> Saved | None:
        after = self._codec.dumps(state, "state")
        # Another version or language may have saved it, so other bytes need not mean another state.
        if _json.to_utf8(after) == saved.data or after == (
            before := self._codec.dumps(self.decode(saved, set()), "state")
        ):
            return None
        if saved.data and (stored := _json.from_utf8(saved.data)) != before:
            merged = _json.dumps(keep_unknown(*map(_json.loads, (stored, before, after))))
            # What a validator migrates from is not unknown. It would undo the handler's change.
            if same(state, self._codec.loads(merged, "state")):
                after = merged
        return Saved(_json.to_utf8(after))


class _Stateless(Layout):
    """Leaves alone whatever another version of the kind has saved."""

    def decode(self, saved: Saved, wanted: set[str]) -> Any:
        return None

    def change(self, saved: Saved, given: Any, state: Any) -> Saved | None:
        if state is not None:
            raise EncodingError("the kind has no typed state: give it a type")
        return None


class _ByField(Layout):
    """Decodes a dataclass's large fields only when they are first used, so a call pays only for those that it uses."""

    def __init__(self, of: type, codec: Dataclass) -> None:
        super().__init__(of)
        self._fields = codec
        for name, field in codec.fields.items():
            setattr(of, name, _Deferred(name, field.default, codec.codecs[name]))

    def decode(self, saved: Saved, wanted: set[str]) -> Any:
        if not saved.data:
            return self._new()
        values, deferred = {}, {}
        for name, codec in self._fields.codecs.items():
            if (text := saved.members.get(name)) is None:
                continue
            if len(text) > _LARGE_FIELD and name not in wanted:
                deferred[name] = text
            else:
                values[name] = codec.loads(text, "state." + name)
        names = [name for name in self._fields.codecs if name not in deferred]
        state = explained(lambda values: self._fields.restore(values, names), values, "state")
        if deferred:
            vars(state)[DEFERRED] = deferred
        return state

    def change(self, saved: Saved, given: Any, state: Any) -> Saved | None:
        explained(self._fields.check, state, "state")
        codecs, stored = self._fields.codecs, saved.members
        unused = vars(state).get(DEFERRED, {}).keys() - vars(state).keys() if state is given else set()

        def encode(source: Any, name: str) -> str:
            return codecs[name].dumps(getattr(source, name), "state." + name)

        after = {
            name: text for name in codecs if name not in unused and (text := encode(state, name)) != stored.get(name)
        }
        if not after:
            return None
        # Another version or language may have saved it, or it may have defaults, so other text need not be a change.
        original = self.decode(saved, set())
        before = {name: encode(original, name) for name in after}
        if before == after:
            return None
        if any(stored.get(name, text) != text for name, text in before.items()):
            trees = [
                {name: _json.loads(texts[name]) for name in after if name in texts} for texts in (stored, before, after)
            ]
            after = {name: _json.dumps(tree) for name, tree in keep_unknown(*trees).items()}
        changed = Saved(_json.to_utf8(_json.join(stored | after)))
        changed.members = stored | after
        return changed


class _Deferred:
    """Is consulted only for an instance that lacks the attribute, so other instances of the class are as they were."""

    def __init__(self, name: str, default: Any, codec: Codec) -> None:
        self._name, self._default, self._codec = name, default, codec

    def __get__(self, instance: Any, owner: type | None = None) -> Any:
        text = None if instance is None else vars(instance).get(DEFERRED, {}).get(self._name)
        if text is not None:
            return vars(instance).setdefault(self._name, self._codec.loads(text, "state." + self._name))
        if self._default is dataclasses.MISSING:
            raise AttributeError(self._name)
        return self._default


def layout_for(of: Any) -> Layout:
    codec, layout = codec_for(of), Layout(of)
    if of is types.NoneType:
        layout = _Stateless(of)
    elif isinstance(codec, Dataclass) and codec.in_dict:
        layout = _ByField(codec.cls, codec)
    layout.check()
    return layout


class Loan:
    """One call's copy of the state."""

    def __init__(self, layout: Layout, saved: Saved, listed: bytes, *, copies_shared: bool) -> None:
        self._layout, self._saved, self._listed, self._copies_shared = layout, saved, listed, copies_shared
        self._joined, self._given_list = None, b""
        if listed and not copies_shared:
            groups = _shared.parse(listed)
            self._joined = _shared.Joined(layout.decode(saved, {path[0] for group in groups for path in group}), groups)
            self.state = self._joined.state
            self._given_list = _shared.list_places(self.state)
        else:
            self.state = layout.decode(saved, set())

    def settle(self, state: Any) -> tuple[Saved | None, bytes | None]:
        """Returns the state and its list of shared values, each only if it is to be replaced."""
        if self._joined:
            self._joined.check_unchanged()
        changed = self._layout.change(self._saved, self.state, state)
        if isinstance(self._layout, _Stateless):
            return None, None
        listed = b"" if self._copies_shared else _shared.list_places(state)
        # Another language may have listed the same places in other words, and a call that only reads must not write.
        relists = listed != self._listed and (changed is not None or listed != self._given_list)
        return changed, listed if relists else None
