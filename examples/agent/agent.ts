// One actor for each conversation. Each answer is a task, so the actor takes calls while the model talks.

import { actor, BadRequest, type Context, type StepContext, type TaskContext } from "@berth/sdk";
import { sqlite } from "@berth/sdk/sqlite";
import { type LanguageModel, type ModelMessage, streamText } from "ai";
import type { Tools } from "./tools.js";

/** How many entries the model is shown. All are kept. */
const WINDOW = 100;
/** And how many bytes of them, as JSON. A reply, or a step's result, is at most 1 MiB. */
const WINDOW_BYTES = 900_000;
/** How often the model is asked for one answer. */
const MAX_ROUNDS = 8;

const db = sqlite({
  migrations: [
    `create table entries(id integer primary key, role text not null, content text not null);
     create virtual table words using fts5(content, content=entries, content_rowid=id, tokenize=porter);
     create trigger indexed after insert on entries begin
       insert into words(rowid, content) values (new.id, new.content);
     end`,
  ],
});

interface Entry {
  role: "user" | "assistant";
  content: string;
}

interface State {
  /** The ID of the task that is answering. */
  answering: string | null;
}

export const agentWith = (model: LanguageModel, tools: Tools) =>
  actor({
    name: "agent",
    lazy: true, // a conversation may grow without end, and only its last entries are read
    state: { answering: null } as State,
    tasks: { answer: (t) => answer(t, model, tools) },
    methods: {
      chat(c, text: string) {
        if (typeof text !== "string" || !text) throw new BadRequest("chat takes some text");
        if (bytesOf({ role: "user", content: text }) > WINDOW_BYTES) throw new BadRequest("that message is too long");
        if (c.state.answering) throw new Error("the agent is still answering");
        remember(c, { role: "user", content: text });
        const task = c.tasks.start("answer");
        c.state.answering = task.id;
        return task;
      },
      cancel: (c) => c.tasks.cancel(c.state.answering ?? ""),
      history: (c) => ({ entries: recent(c), answering: c.state.answering }),
      search,
    },
    onTaskEnd(c, { result, error }) {
      c.state.answering = null;
      remember(c, { role: "assistant", content: result ?? `(${error?.detail})` });
    },
    onWake: adoptKeys,
    onAlarm: adoptKeys,
    // Sockets only listen, to hear that the history has changed.
    onConnect() {},
  });

export type Agent = ReturnType<typeof agentWith>;

/** Each turn of the model and each call of a tool is a step, so a crash repeats only what was under way. */
async function answer(t: TaskContext<State>, model: LanguageModel, tools: Tools): Promise<string> {
  const messages: ModelMessage[] = await t.transact("recall", recent);
  let text = "";
  for (let round = 0; round < MAX_ROUNDS; round++) {
    const turn = await t.step(`model ${round}`, (s) => ask(s, model, tools, messages));
    text += turn.text;
    if (turn.calls.length === 0) break;
    const results = turn.calls.map(async ({ toolCallId, toolName, input }, i) => {
      const value = await t
        .step(`tool ${round}.${i}`, (s) => tools[toolName]?.run(input, s) ?? "There is no such tool.")
        .catch((error) => `The tool failed: ${error.detail}`);
      return { type: "tool-result", toolCallId, toolName, output: { type: "text", value } } as const;
    });
    messages.push(...turn.messages, { role: "tool", content: await Promise.all(results) });
  }
  return text;
}

async function ask({ emit, signal }: StepContext, model: LanguageModel, tools: Tools, messages: ModelMessage[]) {
  const reply = streamText({ model, tools, messages, abortSignal: signal, maxRetries: 0 });
  for await (const part of reply.fullStream) {
    if (part.type === "error") throw part.error;
    if (part.type === "text-delta") await emit(part.text);
  }
  return {
    text: await reply.text,
    calls: (await reply.toolCalls).map(({ toolCallId, toolName, input }) => ({ toolCallId, toolName, input })),
    messages: (await reply.response).messages.filter(({ role }) => role === "assistant"),
  };
}

function remember(c: Context<State>, entry: Entry): void {
  db.exec(c, "insert into entries(role, content) values (?, ?)", entry.role, entry.content.toWellFormed());
  c.broadcast("changed");
}

function recent(c: Context<State>): Entry[] {
  return fitting(c, db.query(c, "select id from entries order by id desc limit ?", WINDOW)).reverse();
}

const bytesOf = (entry: Entry) => Buffer.byteLength(JSON.stringify(entry));

/** Reads as many of some entries as fit in the window. */
function fitting(c: Context<State>, wanted: { id: number }[]): Entry[] {
  const entries: Entry[] = [];
  let bytes = 0;
  for (const { id } of wanted) {
    const [entry] = db.query<Entry>(c, "select role, content from entries where id = ?", id);
    bytes += bytesOf(entry);
    if (bytes > WINDOW_BYTES) break;
    entries.push(entry);
  }
  return entries;
}

/** Returns the entries that have all of the words, the best match first. */
function search(c: Context<State>, text: string): Entry[] {
  if (typeof text !== "string") throw new BadRequest("search takes some text");
  // In quotes, no word of a user's is taken for an operator.
  const words = (text.match(/[\p{L}\p{M}\p{N}]+/gu) ?? [""]).map((word) => `"${word}"`).join(" ");
  return fitting(c, db.query(c, "select rowid as id from words(?) order by rank limit 20", words));
}

/** Release 0.1.0 kept the history in keys. This moves the newest into the table, and leaves the rest to an alarm, since one handler can write only so much. */
function adoptKeys(c: Context<State>): void {
  const older = [...c.kv.scan<{ role: string; text: string }>({ prefix: "entry/", reverse: true, limit: WINDOW })];
  for (const [key, { role, text }] of older) {
    const sql = "insert into entries values (ifnull((select min(id) from entries), 0) - 1, ?, ?)";
    db.exec(c, sql, role === "agent" ? "assistant" : "user", text.toWellFormed());
    c.kv.delete(key);
  }
  if (older.length === WINDOW) c.alarms.set("adopt", c.now());
}
