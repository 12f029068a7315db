"""Keeps the fields of a saved state that its type lacks, or a deploy that is rolled back would erase them.

All of this is on trees of plain JSON. `saved` is what was stored, `before` is that as this program reads it, and
`after` is what its handler has made of that. A nested object with such fields can be read and removed. It cannot be
changed, moved or replaced, since nothing would show whose the fields then are.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from typing import Any

from ._json import dumps
from .errors import EncodingError

_GONE = object()


def keep_unknown(saved: Any, before: Any, after: Any) -> Any:
    """Returns `after`, with what only `saved` has."""
    lost: list[dict[str, Any]] = []
    if type(saved) is type(before) is type(after) is dict:
        own = {name: value for name, value in saved.items() if name not in before and name not in after}
        merged = _merge_members(saved, before, after, lost) | own
    else:
        merged = _merge(saved, before, after, lost)
    # An object that has lost its fields was only removed, unless a new one of the same shape has appeared.
    shapes = {frozenset(members) for members in lost}
    if lost and _count(after, shapes) - (_count(before, shapes) - Counter(map(dumps, lost))):
        raise EncodingError(
            "the state has an object with fields that its type lacks, as after a deploy is rolled back, and this call "
            "has changed, moved or replaced it: give its type those fields"
        )
    return merged


def _merge(saved: Any, before: Any, after: Any, lost: list[dict[str, Any]]) -> Any:
    if after is not _GONE and before == after and dumps(before) == dumps(after):  # to `==`, True is 1
        return saved
    if type(saved) is type(before) is dict:
        if saved.keys() - before.keys():
            lost.append(before)
        merged = _merge_members(saved, before, after if type(after) is dict else {}, lost)
        return merged if type(after) is dict else after
    if type(saved) is type(before) is list and len(saved) == len(before):
        merged_items = _merge_items(saved, before, after if type(after) is list else [], lost)
        return merged_items if type(after) is list else after
    return after


def _merge_members(
    saved: dict[str, Any], before: dict[str, Any], after: dict[str, Any], lost: list[dict[str, Any]]
) -> dict[str, Any]:
    merged = {name: _merge(saved[name], before[name], after.get(name, _GONE), lost) for name in before.keys() & saved}
    return {name: merged.get(name, value) for name, value in after.items()}


def _merge_items(saved: list[Any], before: list[Any], after: list[Any], lost: list[dict[str, Any]]) -> list[Any]:
    """Finds items by their values, since they may have moved."""
    was, now = [dumps(item) for item in before], [dumps(item) for item in after]
    originals: defaultdict[str, deque[tuple[Any, Any]]] = defaultdict(deque)
    for text, original, known in zip(was, saved, before, strict=True):
        originals[text].append((original, known))
    moved = {text for i, text in enumerate(was) if i >= len(now) or now[i] != text}
    # Among those that look alike and are not, nothing shows which has gone where.
    unsure = {text for text in moved if any(original != originals[text][0][0] for original, _ in originals[text])}
    merged = [
        originals[text].popleft()[0] if originals[text] and text not in unsure else item
        for text, item in zip(now, after, strict=True)
    ]
    for left in originals.values():
        for original, known in left:
            _merge(original, known, _GONE, lost)
    if any(text in unsure for text in now):
        raise EncodingError("the state has items that differ only in fields that their type lacks, and they have moved")
    return merged


def _count(tree: Any, shapes: set[frozenset[str]]) -> Counter[str]:
    return Counter(dumps(members) for members in _objects(tree) if frozenset(members) in shapes)


def _objects(tree: Any) -> Iterator[dict[str, Any]]:
    if type(tree) is dict:
        yield tree
    for child in tree.values() if type(tree) is dict else tree if type(tree) is list else ():
        yield from _objects(child)
