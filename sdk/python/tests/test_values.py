"""A value comes back as it was saved, or is refused."""

import collections
import enum
import math
from dataclasses import dataclass, field
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Any, Literal, NamedTuple, NewType, NotRequired, TypedDict
from uuid import UUID
from zoneinfo import ZoneInfo

import pydantic
import pytest

import berth
from berth._codec import pack, same, unpack


class Colour(enum.StrEnum):
    RED = "red"


class Point(NamedTuple):
    x: int
    y: float


class Row(TypedDict):
    name: str
    at: "NotRequired[date]"  # as it is under `from __future__ import annotations`


@dataclass
class Tree:
    children: list["Tree"] = field(default_factory=list)


@dataclass
class Cat:
    name: str = ""


@dataclass
class Dog:
    name: str = ""


@dataclass
class Kitten(Cat):
    age: int = 0


@dataclass
class Cents:
    amount: int

    def __post_init__(self):
        if self.amount < 0:
            raise ValueError("it is negative")
        self.amount *= 100


class Order(pydantic.BaseModel):
    total: Decimal = Decimal(0)
    ratio: float = 0
    at: datetime | None = None
    notes: Any = None
    user_id: int = pydantic.Field(default=0, alias="userId")


Age = NewType("Age", int)
PARIS = datetime(2027, 3, 1, tzinfo=ZoneInfo("Europe/Paris"))
cycle: list[Any] = []
cycle.append(cycle)
stray = Cat()
stray.nmae = "typo"

KEPT = [
    (int, 2**200),
    (Any, {"id": -(2**63) - 1, "list": [None, True, 0.1, -0.0, "é😀\x00\u2028\\ud800"]}),
    (float, 5e-324),
    (bytes, b"\xff\x00"),
    (list[bytes], [b"\xff\x00", b""]),
    (datetime, datetime(2027, 1, 10, 1, 2, 3, 456789, UTC)),
    (datetime, datetime(1, 1, 1, tzinfo=timezone(timedelta(hours=-5, minutes=-30)))),
    (datetime, datetime(2027, 1, 10)),
    (date, date(2027, 1, 10)),
    (time, time(1, 2, 3, 4)),
    (timedelta, timedelta(days=-400, microseconds=1)),
    (Decimal, Decimal("0.10000000000000000000000000000000000000010")),
    (UUID, UUID(int=7)),
    (Colour, Colour.RED),
    (dict[int, Colour], {-1: Colour.RED}),
    (dict[UUID, set[int]], {UUID(int=1): {3, 1, 2}}),
    (tuple[int, str], (1, "a")),
    (tuple[int, ...], (1, 2)),
    (Point, Point(1, 2.5)),
    (Row, {"name": "a", "at": date(2027, 1, 1)}),
    (Row, {"name": "a"}),
    (Tree, Tree([Tree([Tree()])])),
    (float | int, 2**60 + 1),
    (Cat | Kitten | None, Kitten("a", 1)),
    (Literal["a", 1, True], True),
    (Annotated[Age, {"unhashable": []}], 3),
    (Cents, Cents(5)),
    (Order, Order(total=Decimal("1.10"), at=datetime(2027, 1, 1, tzinfo=UTC), notes={"a": [2**70]}, userId=3)),
]

REFUSED = [
    (float, math.nan, "NaN"),
    (Any, [math.inf], r"value\[0\] is NaN"),
    (float, 2**60 + 1, "would round"),
    (int, 10**5000, "digits"),
    (int, True, "type bool"),
    (str, "\ud800", "surrogate"),
    (str, Colour.RED, "type Colour"),
    (Any, (1, 2), "tuple.*declare"),
    (Any, {1: "a"}, "key of the type int"),
    (Any, {"secret": b"x"}, r"value\[…\] is of the type bytes"),
    (Any, Decimal(1), "Decimal"),
    (Any, date(2027, 1, 1), "date"),
    (Any, cycle, "holds itself"),
    (date, datetime(2027, 1, 1), "type datetime"),
    (datetime, PARIS, "time zone"),
    (timedelta, timedelta(days=10**8, microseconds=1), "microseconds"),
    (dict[str, int], collections.Counter("a"), "Counter"),
    (list[int], (1,), "tuple"),
    (Cat, Kitten(), "type Kitten"),
    (Cat, stray, "nmae"),
    (Cat | Dog, Dog(), "another of its union"),
    (str | date, date(2027, 1, 1), "another of its union"),
    (Row, {"name": "a", "other": 1}, "key that its type lacks"),
    (Order, Order(ratio=math.nan), "would not come back"),
    (Order, Order(at=PARIS), "would not come back"),
    (Order, Order(notes=date(2027, 1, 1)), "would not come back"),
    (Order, Order(notes=(1, 2)), "would not come back"),
]


def test_values_outlive_a_crash_in_keys_and_in_steps(host_of):
    kind = berth.Kind("shelf")

    @kind.method
    def put(ctx) -> berth.TaskRef:
        for i, (of, value) in enumerate(KEPT):
            ctx.kv.of(of)[str(i)] = value
        return ctx.tasks.start(carry)

    @kind.method
    def differing(ctx):
        return [i for i, (of, value) in enumerate(KEPT) if not same(value, ctx.kv.of(of)[str(i)])]

    @kind.task
    async def carry(task):
        wrong = []
        for i, (of, value) in enumerate(KEPT):

            def give(step, value=value):
                return value

            give.__annotations__["return"] = of
            if not same(value, await task.step(str(i), give)):
                wrong.append(i)
        return wrong

    shelf = host_of(kind).actor(kind, "a")
    assert shelf.result(shelf.call(put)) == []
    shelf.crash()
    assert shelf.call(differing) == []


@pytest.mark.parametrize("case", range(len(KEPT)))
def test_a_value_comes_back_equal_and_of_its_type(case):
    of, value = KEPT[case]
    back = unpack(pack(value, of, "value"), of, "value")
    assert back == value
    assert type(back) is type(value)
    assert pack(back, of, "value") == pack(value, of, "value")


@pytest.mark.parametrize("case", range(len(REFUSED)))
def test_a_value_that_would_come_back_as_another_is_refused(case):
    of, value, why = REFUSED[case]
    with pytest.raises(berth.EncodingError, match=why) as refusal:
        pack(value, of, "value")
    assert "secret" not in str(refusal.value)


@pytest.mark.parametrize(
    ("of", "text"),
    [
        (Any, b"NaN"),
        (Any, b"[1e999]"),
        (Any, b'"\\ud800"'),
        (Any, b'"\xff"'),
        (Any, b"[" * 100_000),
        (int, b"1.5"),
        (int, b'"1"'),
        (Decimal, b"0.1"),
        (list[bytes], b'["not base64"]'),
        (dict[int, int], b'{"1": 1, "01": 2}'),
        (Point, b"[1]"),
        (Order, b'{"userId": "x"}'),
    ],
    ids=lambda value: repr(value)[:20],
)
def test_json_that_does_not_fit_is_refused(of, text):
    with pytest.raises(berth.EncodingError):
        unpack(text, of, "value")


def test_an_input_is_checked_by_its_class(host_of):
    kind = berth.Kind("till")

    @kind.method
    def pay(ctx, price: Cents) -> int:
        return price.amount

    till = host_of(kind).actor(kind, "a")
    assert till.call("pay", {"amount": 2}) == 200
    with pytest.raises(berth.BadRequest, match="it is negative"):
        till.call("pay", {"amount": -1})
    with pytest.raises(berth.BadRequest, match=r"input\.amount is missing"):
        till.call("pay", {})
    with pytest.raises(berth.EncodingError, match="runs again where it arrives"):
        till.call(pay, Cents(2))


def test_a_type_that_cannot_be_saved_stops_the_host_as_it_starts():
    @dataclass
    class Required:
        name: str

    with pytest.raises(TypeError, match="every field needs a default"):
        berth.Kind("a", Required)._describe()

    kind = berth.Kind("a")

    @kind.method
    def take(ctx, numbers: collections.deque): ...

    with pytest.raises(TypeError, match="cannot encode the type deque") as refusal:
        kind._describe()
    assert refusal.value.__notes__ == ["in <Method a.take>"]
