// The steps of lazy.txt.

import { type Bytes, fromArray } from "../src/core/bytes.js";
import { nextEntry, readKey } from "../src/core/keys.js";
import { Miss } from "../src/core/pages.js";
import type { Turn } from "../src/core/turn.js";
import { readPage } from "../src/testing/pages.js";
import type { Message } from "../src/wire/frame.js";
import type { Page, ReadPage, Save } from "../src/wire/messages.js";

/** That of an entry with one letter for its key, and one for its value. */
const ENTRY_SIZE = 18;

interface Stage {
  readonly disk: Map<Bytes, Uint8Array>;
  readonly turn: Turn;
  readonly save: Save;
  hear(message: Message): void;
  say(line: string): void;
}

const keyOf = (word = "") => `u${word.replaceAll("+", "\0")}` as Bytes;

/** Tries a read until it does not miss. */
async function show({ turn, say }: Stage, read: () => string | undefined | Miss): Promise<void> {
  for (let got = read(); ; got = read()) {
    if (!(got instanceof Miss)) return say(`got ${got ?? ""}`);
    if (turn.actor.phase === "over") return say("got no answer");
    await turn.actor.pages?.fetch(got);
  }
}

export class PagePlayer {
  #read!: ReadPage;
  #late!: Page;

  describe(read: ReadPage): string {
    this.#read = read;
    const [from, to, ...keys] = [read.from, read.to, ...read.measure].map((key) =>
      fromArray(key).replaceAll("\0", "+").replace("\xff", "~"),
    );
    const range = read.reverse ? `${to} back to ${from}` : `${from} to ${to}`;
    return `ReadPage ${read.number}: ${keys.length > 0 ? `sizes of ${keys.join(" ")}` : `${read.bytes} bytes from ${range}`}`;
  }

  /** Reports whether the step is one of its own. */
  play(stage: Stage, [verb, ...words]: string[]): boolean {
    const { disk, turn, hear, say } = stage;
    if (verb === "stored") {
      for (const word of words) disk.set(keyOf(word), Buffer.from(word.toUpperCase()));
    } else if (verb === "cache") {
      turn.actor.shard.pages.budget.limit = Number(words[0]);
    } else if (verb === "page" || verb === "page-held") {
      const stored = new Map([...disk].map(([key, value]) => [key, fromArray(value)]));
      const page = readPage(stored, { ...this.#read, bytes: Number(words[0]) * ENTRY_SIZE || this.#read.bytes });
      if (verb === "page") hear(page);
      else this.#late = page;
    } else if (verb === "page-arrives") {
      hear(this.#late);
    } else if (verb === "size") {
      say(`size ${stage.save.stateBytes}`);
    } else if (verb === "get") {
      void show(stage, () => readKey(turn, keyOf(words[0])));
    } else if (verb === "first" || verb === "last") {
      const range = { from: keyOf(words[0]), to: keyOf(words[1]), reverse: verb === "last" };
      void show(stage, () => {
        const entry = nextEntry(turn, range);
        return Array.isArray(entry) ? entry.join(" ").slice(1) : entry;
      });
    } else {
      return false;
    }
    return true;
  }
}
