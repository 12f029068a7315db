import type { BroadcastOptions, Connection, Message, SendOptions } from "../context.js";
import type { Send } from "../core/instance.js";
import type { Parting } from "../core/live-sockets.js";
import {
  attach,
  broadcast,
  broadcastEphemeral,
  close,
  findAttachment,
  loseBroadcast,
  loseSend,
  MAX_ATTACHMENT,
  MAX_REASON,
  send,
  sendEphemeral,
} from "../core/sockets.js";
import type { Turn } from "../core/turn.js";
import { checkBytes, checkText } from "../input.js";
import { decodeStored, encodeStorable } from "./codecs.js";
import type { Program } from "./context.js";
import { isLate } from "./late.js";

/** A copy, since the handler may go on to change its own. */
export const encodeMessage = (message: Message): [data: Uint8Array, text: boolean] => [
  Buffer.from(typeof message === "string" ? checkText(message) : checkBytes(message, "a message that is not a string")),
  typeof message === "string",
];

function idOf(connection: Connection<unknown>): string {
  if (typeof connection?.id !== "string") throw new TypeError("except takes connections, and not their IDs");
  return connection.id;
}

const idsOf = ({ except = [] }: BroadcastOptions<unknown>) => [except].flat().map(idOf);

export function broadcastOf(message: Message, options: BroadcastOptions<unknown> = {}): Send {
  const [data, text] = encodeMessage(message);
  const [except, { ephemeral }] = [idsOf(options), options];
  const make = (turn: Turn) => (ephemeral ? broadcastEphemeral : broadcast)(turn, except, data, text);
  return { make, bytes: data.length, exceptions: except.length, ephemeral };
}

export function broadcastFrom(
  turn: Turn,
  program: Program,
  message: Message,
  options: BroadcastOptions<unknown> = {},
): void {
  const made = makeSend(turn, program, "broadcast", broadcastOf(message, options));
  if (!made && !options.ephemeral) loseBroadcast(turn, idsOf(options));
}

/** Makes a send part of a turn, or queues it if the handler has returned and the kind has an instance. It reports whether it could. */
function makeSend(turn: Turn, program: Program, operation: string, send: Send): boolean {
  if (turn.returned && turn.instance) turn.instance.send(send);
  else if (isLate(turn, program, operation)) return false;
  else send.make(turn);
  return true;
}

export class ActorConnection implements Connection<unknown> {
  readonly #turn: Turn;
  readonly #program: Program;
  /** For when it has closed. */
  #lastAttachment: Uint8Array;
  readonly #parting: Parting;

  constructor(
    turn: Turn,
    program: Program,
    readonly id: string,
    attachment: Uint8Array,
  ) {
    this.#turn = turn;
    this.#program = program;
    this.#lastAttachment = attachment;
    this.#parting = turn.actor.withSockets().partingOf(id);
  }

  get attachment(): Readonly<unknown> {
    const turn = this.#turn;
    // A bound socket ends with its generation, so what that left is final.
    const found = findAttachment(turn.instance && turn.outdated ? turn : turn.reader, this.id);
    const saved = found ?? this.#parting.attachment ?? this.#lastAttachment;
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

  send(message: Message, options?: SendOptions): void {
    const [data, text] = encodeMessage(message);
    const ephemeral = options?.ephemeral;
    const make = (turn: Turn) => (ephemeral ? sendEphemeral : send)(turn, this.id, data, text);
    const made = makeSend(this.#turn, this.#program, "send", { make, bytes: data.length, ephemeral });
    if (!made && !ephemeral) loseSend(this.#turn, this.id);
  }

  close(code = 1000, reason = ""): void {
    if (!this.#turn.instance && isLate(this.#turn, this.#program, "close")) {
      loseSend(this.#turn, this.id);
      close(this.#turn, this.id, 1000, ""); // this is never saved, but a loop that closes every connection must see it
      return;
    }
    if (code !== 1000 && !(Number.isInteger(code) && code >= 3000 && code <= 4999)) {
      throw new RangeError("a close code is 1000, or 3000 to 4999");
    }
    const reasonBytes = Buffer.byteLength(reason);
    const make = (turn: Turn) => {
      turn.limit("the bytes of a close's reason", reasonBytes, MAX_REASON);
      close(turn, this.id, code, reason);
    };
    makeSend(this.#turn, this.#program, "close", { make, bytes: MAX_ATTACHMENT });
    close(this.#turn, this.id, code, reason); // if it was queued, such a loop must see it too
  }
}
