// node dist/chat.js URL TEXT prints the agent's answer as it comes.

import { Client } from "@berth/sdk/client";
import type { Agent } from "./agent.js";

const [url, text] = process.argv.slice(2);
const agent = new Client({ url }).actor<Agent>("agent", "ada");

for await (const event of agent.output<string>(await agent.call.chat(text))) {
  process.stdout.write(event.type === "data" ? event.data : "\n[starting that again]\n");
}
console.log();
