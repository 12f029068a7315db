"""An agent on LangGraph, whose answer outlives a crash, a deploy and a move. README.md says how to run it.

The graph needs no checkpointer. Each node does its work in a step, so a run that starts again finds that work done.
"""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import timedelta

from langchain_core.messages import AIMessage, AIMessageChunk, AnyMessage, HumanMessage, ToolCall, ToolMessage
from langchain_core.messages.utils import message_chunk_to_message
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.runtime import Runtime
from stand_in import StandIn

import berth

model = StandIn()  # or a real one, as from init_chat_model(…).bind_tools(…)


def look_up(step: berth.Step, order: str) -> str:
    print("looked up order", order)
    return f"Order {order} has shipped."


def send_email(step: berth.Step, text: str) -> str:
    # A host may die after sending and before saving. A mail service that is given this key then sends only once.
    print("sent an email, with the key", step.key)
    return "The email has been sent."


TOOLS: dict[str, Callable[..., str]] = {"look_up": look_up, "send_email": send_email}
NEEDS_APPROVAL = {"send_email"}


@dataclass
class Chat:
    messages: int = 0


@dataclass
class Question:
    """Is emitted when a human must decide. All other events are the model's words."""

    tool: str
    arguments: dict[str, str]


agent = berth.Kind("py-agent", Chat)
approval = berth.Event("approval", bool)


@dataclass
class Run:
    task: berth.Task[Chat]


async def ask_model(step: berth.Step, messages: list[AnyMessage]) -> AIMessage:
    whole = AIMessageChunk(content="")
    async for chunk in model.astream(messages):
        whole += chunk
        if chunk.text:
            await step.aemit(str(chunk.text))
    answer = message_chunk_to_message(whole)
    assert isinstance(answer, AIMessage)
    return answer


async def think(state: MessagesState, runtime: Runtime[Run]) -> MessagesState:
    messages = state["messages"]
    return {"messages": [await runtime.context.task.step(f"think {len(messages)}", ask_model, messages)]}


async def is_approved(task: berth.Task[Chat], name: str, call: ToolCall) -> bool:
    await task.step(f"ask about {name}", lambda step: step.emit(Question(call["name"], call["args"])))
    try:
        return await task.wait_for_event(f"approval of {name}", approval, timeout=timedelta(days=1))
    except berth.WaitTimeout:
        return False


async def act(state: MessagesState, runtime: Runtime[Run]) -> MessagesState:
    task, results = runtime.context.task, list[AnyMessage]()
    for call in tool_calls(state):
        name = f"{call['name']} {len(state['messages']) + len(results)}"
        if call["name"] in NEEDS_APPROVAL and not await is_approved(task, name, call):
            result = "A human has declined it."
        else:
            result = await task.step(name, TOOLS[call["name"]], **call["args"])
        results.append(ToolMessage(result, name=call["name"], tool_call_id=call["id"]))
    return {"messages": results}


def tool_calls(state: MessagesState) -> list[ToolCall]:
    last = state["messages"][-1]
    return last.tool_calls if isinstance(last, AIMessage) else []


graph = (
    StateGraph(MessagesState, context_schema=Run)
    .add_node(think)
    .add_node(act)
    .add_edge(START, "think")
    .add_conditional_edges("think", lambda state: "act" if tool_calls(state) else END)
    .add_edge("act", "think")
    .compile()
)


def history(ctx: berth.Context[Chat]) -> berth.KV[AnyMessage]:
    return ctx.kv.of(AnyMessage, "message/")


def recall(ctx: berth.Context[Chat]) -> list[AnyMessage]:
    return [message for _, message in history(ctx).scan()]


def remember(ctx: berth.Context[Chat], messages: list[AnyMessage]) -> None:
    for message in messages:
        history(ctx)[f"{ctx.state.messages:08}"] = message
        ctx.state.messages += 1


@agent.task
async def reply(task: berth.Task[Chat], prompt: str) -> str:
    earlier = await task.transact("recall", recall)
    flow = await graph.ainvoke({"messages": [*earlier, HumanMessage(prompt)]}, context=Run(task))
    await task.transact("remember", remember, flow["messages"][len(earlier) :])
    return str(flow["messages"][-1].text).strip()


@agent.method
def ask(ctx: berth.Context[Chat], prompt: str) -> berth.TaskRef:
    if ctx.tasks.running():
        raise berth.ActorError("the agent is still answering")
    return ctx.tasks.start(reply, prompt)


@agent.method
def decide(ctx: berth.Context[Chat], task: str, approved: bool) -> bool:
    return ctx.tasks.send(task, approval, approved)


if __name__ == "__main__":
    berth.serve(agent)
