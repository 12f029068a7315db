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

/** A standard stream with this much waiting takes no more of the host's lines. */
const MAX_UNREAD = 1 << 20;

/** Node keeps this undocumented method for packages that need it. A file has none. */
type Standard = NodeJS.WriteStream & { readonly _handle?: { setBlocking?(blocking: boolean): void } };

/**
 * The console, for a host that must go on while nobody reads it. Node waits for a terminal, and for a pipe that a child process
 * has inherited. For any other pipe it keeps lines without bound. See journal/a-log-that-nobody-reads.md.
 */
export function nonBlockingConsole(): Log {
  const [toOutput, toErrors] = [nonBlocking(process.stdout), nonBlocking(process.stderr)];
  return {
    info: (message) => toOutput("info", message),
    warn: (message) => toErrors("warn", message),
    error: (message) => toErrors("error", message),
  };
}

function nonBlocking(stream: Standard): (level: keyof Log, message: string) => void {
  let dropped = 0;
  // The program's own output to a terminal must still be whole when it exits.
  const restore = () => {
    if (stream.writableLength === 0) stream._handle?.setBlocking?.(true);
  };
  const reportDropped = (level: keyof Log) => {
    const count = dropped;
    dropped = 0;
    write(level, `berth: ${count} lines were dropped, because nobody was reading the log`);
  };
  const write = (level: keyof Log, message: string) => {
    if (stream.writableLength >= MAX_UNREAD) {
      if (++dropped === 1) stream.once("drain", () => reportDropped(level));
      return;
    }
    stream._handle?.setBlocking?.(false);
    console[level](message);
    if (!stream.isTTY) return;
    if (stream.writableLength === 0) restore();
    else stream.write("", restore);
  };
  return write;
}
