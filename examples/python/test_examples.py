import agent
import counter
import pytest

import berth
import berth.testing


def test_the_counter_starts_afresh_after_a_loss():
    with berth.testing.Host(counter.counter) as host:
        a = host.actor(counter.counter, "a")
        assert [a.call("add"), a.call("add"), a.call("get")] == [{"count": 1}, {"count": 2}, {"count": 2}]
        older = a.backup()
        a.roll_back(older)
        assert a.call(counter.get) == counter.Count(0)


@pytest.mark.parametrize(("approved", "emails"), [(True, 1), (False, 0)])
def test_the_agent_outlives_a_crash_and_runs_each_tool_once(approved, emails, capsys, monkeypatch):
    monkeypatch.setattr(agent.model, "pause", 0)
    with berth.testing.Host(agent.agent) as host:
        ann = host.actor(agent.agent, "ann")
        task = ann.call(agent.ask, "Where is order 7?")
        host.run_until(lambda: any(isinstance(event, dict) for event in ann.output(task)))
        with pytest.raises(berth.ActorError, match="still answering"):
            ann.call(agent.ask, "Well?")

        ann.crash()
        assert ann.call(agent.decide, task.id, approved)
        outcome = "The email has been sent." if approved else "A human has declined it."
        assert ann.result(task) == f"That is all from me. {outcome}"
        assert ann.state.messages == 6
    printed = capsys.readouterr().out
    assert (printed.count("looked up order 7"), printed.count("sent an email")) == (1, emails)
