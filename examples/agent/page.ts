import { Client } from "@berth/sdk/client";
import type { Agent } from "./agent.js";

const query = new URLSearchParams(location.search);
const agent = new Client({ url: query.get("node") ?? "http://localhost:7710" }).actor<Agent>(
  "agent",
  query.get("key") ?? "ada",
);
const element = (id: string) => document.getElementById(id) as HTMLInputElement;

let following: { task: string | null; leave: AbortController } | undefined;
let refreshed = Promise.resolve();

/** Refreshes take turns, so that an older history never replaces a newer one. */
function refresh(): void {
  refreshed = refreshed.then(showHistory).catch(complain);
}

async function showHistory(): Promise<void> {
  const { entries, answering } = await agent.call.history();
  const paragraphs = entries.map(({ role, content }) =>
    Object.assign(document.createElement("p"), { className: role, textContent: content }),
  );
  element("history").replaceChildren(...paragraphs);
  element("send").disabled = answering !== null;
  element("cancel").disabled = answering === null;
  if (answering === following?.task) return;
  following?.leave.abort();
  following = { task: answering, leave: new AbortController() };
  element("answer").textContent = element("error").textContent = "";
  if (answering) follow(answering, following.leave.signal).catch(complain);
}

async function follow(task: string, signal: AbortSignal): Promise<void> {
  const words: string[] = [];
  for await (const event of agent.output<string>(task, { signal })) {
    if (event.type === "data") words.push(event.data);
    else words.length -= event.type === "retry" ? event.discard : words.length;
    element("answer").textContent = words.join("");
  }
}

/** The history shows how a task has ended. */
function complain(error: Error & { code?: string }): void {
  if (error.code !== "aborted" && !error.code?.startsWith("task_")) element("error").textContent = error.message;
}

element("form").addEventListener("submit", (event) => {
  event.preventDefault();
  agent.call.chat(element("text").value).catch(complain);
  element("text").value = "";
});
element("cancel").addEventListener("click", () => agent.call.cancel().catch(complain));
agent.connect({ onOpen: refresh, onMessage: refresh });
