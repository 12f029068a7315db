"""An object that the typed state holds in several places.

JSON has no references, so it is saved once for each. A later call that changes it may mean all of the places, as with
a current game, or only one, as with an undo list. So the places are saved beside the state, in the form that
docs/host-protocol.md gives for every language. That call finds one object, and fails if it changes that in place.
"""

import contextlib
import copy
import dataclasses
import enum
import functools
from collections.abc import Iterable
from typing import Any

from . import _json
from ._codec import DEFERRED, is_model, same
from .errors import EncodingError

Path = tuple[str, ...]

_LEAVES = frozenset({str, int, float, bool, type(None), bytes})


def parse(listed: bytes) -> list[list[Path]]:
    """Leaves out the places that only Go can have. A list that does not parse joins nothing."""
    try:
        return [
            [tuple(map(str, place["path"])) for place in group if place["path"] and not place.get("offset")]
            for group in _json.loads(_json.from_utf8(listed))
        ]
    except (EncodingError, TypeError, KeyError):
        return []


def list_places(state: Any) -> bytes:
    """Returns nothing if the state holds no object twice."""
    places: dict[int, list[Any]] = {}  # each is a chain of (outer place, step)
    waiting = [(state, None)]
    for holder, chain in waiting:
        for step, child in _children(holder):
            if type(child) in _LEAVES:
                continue
            place: Any = (chain, step)
            if _is_mutable(child.__class__):
                if id(child) in places:
                    places[id(child)].append(place)
                    continue
                places[id(child)] = [place]
            waiting.append((child, place))
    groups = [[{"path": _path_of(place)} for place in group] for group in places.values() if len(group) > 1]
    return _json.to_utf8(_json.dumps(groups)) if groups else b""


class Joined:
    """Makes each group of places in a state that has just been decoded hold one object again."""

    def __init__(self, state: Any, groups: list[list[Path]]) -> None:
        self.state = state
        groups = [group for group in groups if len(group) > 1]
        # Joining an outer object drops the copy in which an inner one may have been joined, so this goes on until
        # nothing changes. A list that contradicts itself would never settle.
        joined: dict[int, list[Path]] = {}
        for _ in range(min(len(groups), 16)):
            if not (changed := {i: group for i, group in enumerate(groups) if self._join(group)}):
                break
            joined |= changed
        self._watched = [(held := _find(self.state, group[0]), copy.deepcopy(held), group) for group in joined.values()]

    def _join(self, group: list[Path]) -> bool:
        first, changed = _find(self.state, group[0]), False
        for path in group[1:] if _is_mutable(first.__class__) else ():
            # A host that knows nothing of the list may have saved the state since.
            if (held := _find(self.state, path)) is not first and same(held, first):
                self.state, changed = _put(self.state, path, first), True
        return changed

    def check_unchanged(self) -> None:
        for held, was, group in self._watched:
            if not same(held, was):
                raise EncodingError(
                    f"{_name(self.state, group[0])} and {_name(self.state, group[1])} hold one object, which this call "
                    "has changed in place: keep it in one place, or replace it with a copy; "
                    "if each place is meant to have its own copy, give the kind copy_shared_values"
                )


@functools.lru_cache(maxsize=1024)
def _is_mutable(cls: Any) -> bool:
    if hasattr(cls, "__dataclass_params__"):
        return not cls.__dataclass_params__.frozen
    return issubclass(cls, (list, dict, set)) or (is_model(cls) and not cls.model_config.get("frozen"))


@functools.lru_cache(maxsize=1024)
def _field_names(cls: Any) -> tuple[str, ...]:
    if dataclasses.is_dataclass(cls):
        return tuple(field.name for field in dataclasses.fields(cls))
    return tuple(cls.model_fields) if is_model(cls) else ()


def _children(holder: Any) -> Iterable[tuple[Any, Any]]:
    """Yields each key, index or attribute with its value. A field that has yet to be decoded shares nothing."""
    if isinstance(holder, dict):
        return holder.items()
    if isinstance(holder, (list, tuple)):
        return enumerate(holder)
    names: Iterable[str] = _field_names(holder.__class__)
    if hasattr(holder, DEFERRED):
        names = filter(vars(holder).__contains__, names)
    return [(name, getattr(holder, name, None)) for name in names]


def _step_text(step: Any) -> str:
    return str(step.value if isinstance(step, enum.Enum) else step)


def _path_of(place: Any) -> list[str]:
    path = []
    while place:
        place, step = place
        path.append(_step_text(step))
    return path[::-1]


def _child(holder: Any, text: str) -> tuple[Any, Any]:
    if isinstance(holder, dict) and text in holder:
        return text, holder[text]
    if isinstance(holder, (list, tuple)):
        with contextlib.suppress(ValueError, IndexError):
            return int(text), holder[int(text)]
        return None, None
    return next(((step, child) for step, child in _children(holder) if _step_text(step) == text), (None, None))


def _find(holder: Any, path: Path) -> Any:
    for text in path:
        _, holder = _child(holder, text)
    return holder


def _put(holder: Any, path: Path, value: Any) -> Any:
    """Returns the holder, or for a tuple the one to take its place."""
    if not path:
        return value
    step, child = _child(holder, path[0])
    child = _put(child, path[1:], value)
    if isinstance(holder, tuple):
        return tuple.__new__(type(holder), (*holder[:step], child, *holder[step + 1 :]))
    if isinstance(holder, (list, dict)):
        holder[step] = child
    else:
        object.__setattr__(holder, step, child)
    return holder


def _name(holder: Any, path: Path) -> str:
    """Names no key of a dict, since that may be private and the caller sees it."""
    name = "state"
    for text in path:
        name += f"[{text}]" if isinstance(holder, (list, tuple)) else "[…]" if isinstance(holder, dict) else "." + text
        _, holder = _child(holder, text)
    return name
