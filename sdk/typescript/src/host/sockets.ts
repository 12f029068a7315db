import type { Connection, Message } from "../context.js";
import { attach, close, findConnection, loseSend, MAX_REASON, send } from "../core/sockets.js";
import type { Turn } from "../core/turn.js";
import { checkBytes } from "../input.js";
import { decodeStored, encodeStorable } from "./codecs.js";
import type { Program } from "./context.js";
import { isLate } from "./late.js";

/** A copy, since the handler may go on to change its own. */
export const encodeMessage = (message: Message): [data: Uint8Array, text: boolean] => [
  Buffer.from(typeof message === "string" ? message : checkBytes(message, "a message that is not a string")),
  typeof message === "string",
];

export class ActorConnection implements Connection<unknown> {
  readonly #turn: Turn;
  readonly #program: Program;
  /** For when it has closed. */
  #lastAttachment: Uint8Array;

  constructor(
    turn: Turn,
    program: Program,
    readonly id: string,
    attachment: Uint8Array,
  ) {
    this.#turn = turn;
    this.#program = program;
    this.#lastAttachment = attachment;
  }

  get attachment(): Readonly<unknown> {
    const saved = findConnection(this.#turn, this.id)?.attachment ?? this.#lastAttachment;
    return decodeStored(saved.length > 0 ? saved : this.#program.initialAttachment) as Readonly<unknown>;
  }

  attach(attachment: unknown): void {
    if (isLate(this.#turn, this.#program, "attach")) return;
    if (attachment === undefined && this.#program.initialAttachment.length > 0) {
      throw new TypeError("attachment is undefined, which would read back as its initial value: use null");
    }
    this.#lastAttachment = encodeStorable(attachment, "attachment");
    attach(this.#turn, this.id, this.#lastAttachment);
  }

  send(message: Message): void {
    if (isLate(this.#turn, this.#program, "send")) loseSend(this.#turn, this.id);
    else send(this.#turn, this.id, ...encodeMessage(message));
  }

  close(code = 1000, reason = ""): void {
    if (isLate(this.#turn, this.#program, "close")) {
      loseSend(this.#turn, this.id);
      close(this.#turn, this.id, 1000, ""); // this is never saved, but a loop that closes every connection must see it
      return;
    }
    if (code !== 1000 && !(Number.isInteger(code) && code >= 3000 && code <= 4999)) {
      throw new RangeError("a close code is 1000, or 3000 to 4999");
    }
    this.#turn.limit("the bytes of a close's reason", Buffer.byteLength(reason), MAX_REASON);
    close(this.#turn, this.id, code, reason);
  }
}
