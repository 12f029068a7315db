import type { Log } from "./options.js";

/** Control characters other than a tab, and those that end a line or reverse its direction. */
const UNSAFE = /(?!\t)[\p{Cc}\p{Zl}\p{Zp}\p{Bidi_Control}]/gu;

const shown = (character: string) =>
  character === "\n" ? "\n  | " : `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;

/**
 * Keeps a user's text, in a key or an error, from passing for a line of the log or commanding a terminal.
 * Further lines of a message are marked and not joined, so that a stack stays readable.
 */
export function escaping(log: Log): Log {
  const at = (level: keyof Log) => (message: string) => log[level](message.replace(UNSAFE, shown));
  return { info: at("info"), warn: at("warn"), error: at("error") };
}
