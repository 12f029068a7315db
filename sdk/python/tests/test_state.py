"""What is saved of a typed state, with no host."""

import copy
import dataclasses
import heapq
import json
from dataclasses import dataclass, field

import pydantic
import pytest

import berth
from berth._state import Loan, Saved, layout_for


@dataclass
class Card:
    title: str = ""


@dataclass
class Board:
    count: int = 0
    owner: Card | None = None
    todo: list[Card] = field(default_factory=list)
    done: list[Card] = field(default_factory=list)
    queue: list[int] = field(default_factory=list)
    pair: tuple[Card, int] | None = None


class Model(pydantic.BaseModel):
    count: int = 0
    owner: Card | None = None

    @pydantic.model_validator(mode="before")
    @classmethod
    def migrate(cls, data):
        return data | {"count": data["old"]} if "old" in data else data


def run(saved, handler, of=Board, listed=b"", copies_shared=False):
    """Returns the state that a handler leaves, as JSON, and its list of shared values. Each is None if unchanged."""
    text = saved if isinstance(saved, bytes) else json.dumps(saved).encode()
    loan = Loan(layout_for(of), Saved(text), listed, copies_shared=copies_shared)
    handler(loan.state)
    changed, listed = loan.settle(loan.state)
    return changed and json.loads(changed.data), listed


def count(state):
    state.count += 1


@pytest.mark.parametrize("of", [Board, Model])
@pytest.mark.parametrize("saved", [b"", b"{}", b' { "count" : 1.0, "later": 1e2, "owner": {"title": "a", "x": 1} } '])
def test_a_read_writes_nothing_however_the_state_is_spelled(of, saved):
    assert run(saved, lambda state: state.owner, of) == (None, None)


@pytest.mark.parametrize("of", [Board, Model])
def test_fields_that_the_type_lacks_outlive_a_write(of):
    after, _ = run({"count": 1, "later": [2**70], "owner": {"title": "a", "email": "e"}}, count, of)
    assert (after["count"], after["later"], after["owner"]) == (2, [2**70], {"title": "a", "email": "e"})


def test_what_a_validator_migrates_from_does_not_undo_a_write():
    assert run({"old": 5}, count, Model)[0] == {"count": 6, "owner": None}


NEWER = {"owner": {"title": "o", "tag": 0}, "todo": [{"title": "a", "tag": 1}, {"title": "b", "tag": 2}], "done": []}


def test_items_keep_such_fields_as_their_list_changes():
    after, _ = run(NEWER, lambda board: board.todo.reverse())
    assert after["todo"] == NEWER["todo"][::-1]
    after, _ = run(NEWER, lambda board: board.todo.append(Card("c")))
    assert after["todo"] == [*NEWER["todo"], {"title": "c"}]
    after, _ = run(NEWER, lambda board: board.todo.pop(0))
    assert after["todo"] == NEWER["todo"][1:]


@pytest.mark.parametrize(
    "handler",
    [
        lambda board: setattr(board.todo[0], "title", "z"),
        lambda board: setattr(board, "owner", Card("z")),
        lambda board: board.done.append(board.todo.pop()),
    ],
)
def test_a_call_fails_that_would_lose_such_fields_or_give_them_to_another_object(handler):
    with pytest.raises(berth.EncodingError, match="fields that its type lacks"):
        run(NEWER, handler)


LARGE = {"count": 0, "queue": list(range(1, 2000))}


def test_a_large_field_is_decoded_only_if_it_is_used():
    spoilt = LARGE | {"todo": ["not a card"] * 500}
    assert run(spoilt, count)[0]["todo"] == spoilt["todo"]
    with pytest.raises(berth.EncodingError, match=r"state\.todo\[0\]"):
        run(spoilt, lambda board: board.todo)


def test_a_large_field_is_like_any_other():
    def look(board):
        whole = Board(queue=LARGE["queue"])
        assert copy.deepcopy(board) == whole
        assert dataclasses.asdict(copy.copy(board)) == dataclasses.asdict(whole)
        assert board == whole

    assert run(LARGE, look) == (None, None)
    assert run(LARGE, lambda board: heapq.heappush(board.queue, 0))[0]["queue"][0] == 0
    assert run(LARGE, lambda board: setattr(board, "queue", []))[0]["queue"] == []
    assert (Board.count, Board().queue) == (0, [])


def test_an_object_in_two_places_is_found_so_and_must_not_be_changed_in_place():
    def share(board):
        board.todo = [Card("x" * 2000)]
        board.owner, board.pair = board.todo[0], (board.todo[0], 1)

    saved, listed = run({}, share)

    def check(board):
        assert board.owner is board.todo[0] is board.pair[0]

    def change(board):
        board.owner.title = "changed"

    assert run(saved, check, listed=listed) == (None, None)
    assert run(saved, count, listed=listed)[1] is None
    with pytest.raises(berth.EncodingError, match=r"state\.owner and state\.todo\[0\] hold one object"):
        run(saved, change, listed=listed)

    after, listed = run(saved, change, listed=listed, copies_shared=True)
    assert (after["owner"], after["todo"], listed) == ({"title": "changed"}, saved["todo"], b"")
