import asyncio
import contextvars
import threading
from dataclasses import dataclass
from datetime import timedelta

import pytest

import berth
from berth import Context, Step, Task


@dataclass
class Log:
    text: str = ""


approval = berth.Event("approval", Log)


def started(host_of, function, **options):
    """Returns the host, the actor and the task of a kind that has started a function as a task."""
    kind = berth.Kind("worker", Log, call_timeout=10, **options)
    task = kind.task(function)
    kind.method(lambda ctx: ctx.tasks.start(task), name="start")
    kind.method(lambda ctx, id: ctx.tasks.cancel(id), name="cancel")
    kind.method(lambda ctx, id: ctx.tasks.send(id, approval, Log("yes")), name="approve")
    host = host_of(kind)
    worker = host.actor(kind, "a")
    return host, worker, worker.call("start")["id"]


def finish(host, worker, task):
    """Moves the clock on until the task has ended, so that steps are tried again."""

    def ended():
        host.advance(1)
        return worker.task(task).status != "running"

    host.run_until(ended)
    return worker.task(task)


def test_a_run_that_ends_is_cancelled_and_its_finished_steps_do_not_run_again(host_of):
    runs, caught, waiting = [], [], threading.Semaphore(0)

    def note(ctx: Context[Log], text: str) -> None:
        ctx.state.text += text

    async def work(task: Task[Log]) -> Log:
        await task.step("once", lambda step: runs.append("once"))
        await task.transact("note", note, "noted")
        try:
            waiting.release()
            return await task.wait_for_event("review", approval)
        except Exception as error:
            caught.append(error)
            raise
        except asyncio.CancelledError:
            runs.append("cancelled")
            raise

    host, worker, task = started(host_of, work)
    host.run_until(lambda: waiting.acquire(blocking=False))
    worker.crash()
    host.run_until(lambda: "cancelled" in runs)
    worker.call("approve", task)
    assert worker.result(task, Log) == Log("yes")
    assert (runs, caught, worker.state) == (["once", "cancelled"], [], Log("noted"))


def test_a_step_is_tried_again_under_one_key_and_its_output_is_discarded(host_of, caplog):
    keys = []

    def flaky(step: Step) -> int:
        keys.append(step.key)
        step.emit(step.failures)
        return 1 // step.failures

    async def work(task: Task[Log]) -> int:
        return await task.step("flaky", flaky)

    host, worker, task = started(host_of, work)
    assert finish(host, worker, task).result() == 1
    assert (len(keys), len(set(keys)), worker.output(task)) == (2, 1, [1])
    assert "return 1 // step.failures" in caplog.text


def test_failures_for_good_can_be_caught(host_of):
    tries = []

    def give_up(step: Step) -> None:
        tries.append(1)
        raise berth.TerminalError("no such card")

    async def work(task: Task[Log]) -> list[str]:
        failures = await asyncio.gather(
            task.step("terminal", give_up),
            task.step("unsavable", lambda step: {1, 2}),
            task.wait_for_event("review", approval, timeout=timedelta(seconds=2)),
            return_exceptions=True,
        )
        return [f"{type(failure).__name__}: {failure}" for failure in failures]

    host, worker, task = started(host_of, work)
    terminal, unsavable, timeout = finish(host, worker, task).result()
    assert (terminal, tries) == ("StepError: the step 'terminal' failed: no such card", [1])
    assert "the result is of the type set" in unsavable
    assert timeout.startswith("WaitTimeout")


def test_an_inner_step_outlives_the_try_that_began_it(host_of):
    inner_runs, release = [], threading.Event()

    def slow(step: Step) -> str:
        inner_runs.append(1)
        release.wait(60)
        return "slow"

    async def work(task: Task[Log]) -> list[str]:
        async def fail_once(step: Step) -> str:
            if step.failures == 0:
                raise ConnectionError
            release.set()
            return "quick"

        async def both_in_turn() -> str:
            return await task.step("slow", slow) + await task.step("after", lambda step: " and after")

        async def outer(step: Step) -> list[str]:
            return list(await asyncio.gather(both_in_turn(), fail_once(step)))

        return await task.step("outer", outer)

    host, worker, task = started(host_of, work)
    assert finish(host, worker, task).result() == ["slow and after", "quick"]
    assert inner_runs == [1]


def test_a_cancel_reaches_a_step_on_a_thread(host_of):
    began, ended = threading.Event(), threading.Event()

    def wait(step: Step) -> None:
        began.set()
        if step.wait_cancelled():
            with pytest.raises(asyncio.CancelledError):
                step.emit("late")
            ended.set()

    async def work(task: Task[Log]) -> None:
        await task.step("wait", wait)

    host, worker, task = started(host_of, work)
    host.run_until(began.is_set)
    assert worker.call("cancel", task)
    assert ended.wait(60)
    with pytest.raises(berth.TaskCancelled):
        worker.result(task)


def test_a_step_has_the_variables_of_the_code_that_takes_it(host_of):
    variable = contextvars.ContextVar("variable")

    async def read(step: Step) -> str:
        return variable.get()

    async def work(task: Task[Log]) -> list[str]:
        variable.set("set")
        return [await task.step("a", lambda step: variable.get()), await task.step("b", lambda step: read(step))]

    _, worker, task = started(host_of, work)
    assert worker.result(task) == ["set", "set"]


def test_a_task_must_be_a_coroutine():
    with pytest.raises(TypeError, match="async def"):
        berth.Kind("worker").task(lambda task: None)
