"""A chat model that needs no key and no network. It looks an order up, writes to its customer, and says what it did."""

import asyncio
import os
from collections.abc import AsyncIterator
from typing import Any

from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessageChunk, BaseMessage, ToolCall, ToolMessage
from langchain_core.outputs import ChatGenerationChunk, ChatResult


class StandIn(BaseChatModel):
    pause: float = float(os.environ.get("STAND_IN_PAUSE", "0.05"))

    @property
    def _llm_type(self) -> str:
        return "stand-in"

    def _generate(self, *_: Any, **__: Any) -> ChatResult:
        raise NotImplementedError("the stand-in only streams")

    async def _astream(self, messages: list[BaseMessage], *_: Any, **__: Any) -> AsyncIterator[ChatGenerationChunk]:
        text, tool, arguments = _answer(messages[-1])
        for word in text.split():
            await asyncio.sleep(self.pause)
            yield ChatGenerationChunk(message=AIMessageChunk(content=word + " "))
        if tool:
            call = ToolCall(name=tool, args=arguments, id=f"call-{len(messages)}")
            yield ChatGenerationChunk(message=AIMessageChunk(content="", tool_calls=[call]))


def _answer(last: BaseMessage) -> tuple[str, str | None, dict[str, str]]:
    if not isinstance(last, ToolMessage):
        return "Let me look up that order for you.", "look_up", {"order": last.text.split()[-1].strip("?.")}
    if last.name == "look_up":
        return f"I found it. {last.text} I will tell the customer so.", "send_email", {"text": last.text}
    return f"That is all from me. {last.text}", None, {}
