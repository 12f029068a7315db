"""Asks the agent something, prints its words as they come, and passes its questions on to you."""

import sys

import berth
from berth.client import Data, Reset, Retry

with berth.Client() as client:
    agent = client.actor("py-agent", sys.argv[1])
    task = agent.call("ask", sys.argv[2])["id"]
    for event in agent.output(task):
        match event:
            case Data(str(word)):
                print(word, end="", flush=True)
            case Data(question):
                answer = input(f"\nMay I {question['tool']} with {question['arguments']}? ")
                agent.call("decide", task=task, approved=answer.lower().startswith("y"))
            case Retry(discard):
                print(f"\n(Forget my last {discard} words.)")
            case Reset():
                print("\n(Forget all that I have said.)")
    print()
