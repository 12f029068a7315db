"""Asks the example agent something with the synchronous client, and prints a line for each event of its answer."""

import berth
from berth.client import Data, Retry

with berth.Client() as client:
    agent, words = client.actor("py-agent", "k"), []
    task = agent.call("ask", "Where is order 7?")["id"]
    print("task", task, flush=True)
    output = agent.output(task)
    for event in output:
        match event:
            case Data(str(word)):
                words.append(word)
                print("word of", event.step, flush=True)
            case Retry(discard) if event.step.startswith("think"):
                del words[-discard:]
                print("retry of", event.step, flush=True)
            case Data():
                print("question", flush=True)
    print("words:", "".join(words).strip())
    print("result:", output.result)
