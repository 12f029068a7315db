// Sends a room's messages to one client, so that moving cursors seldom touch a disk.

import type { Connection } from "@berth/sdk";

// Parsing each message would cost as much as all the rest of the room.
const FLEETING = String.raw`"(?:cursor|camera|lastActivityTimestamp)":\["put",(?:\d+|\{[^{}]*\})\],?`;
const MOVE = String.raw`\{"type":"patch","diff":\{"instance_presence:[\w-]+":\["patch",\{(?:${FLEETING})+\}\]\},"serverClock":\d+\}`;
const RESULT = String.raw`\{"type":"push_result","clientClock":(\d+),"serverClock":\d+,"action":"commit"\}`;
const DATA = '{"type":"data","data":[';
const ONLY_MOVES_AND_RESULTS = new RegExp(String.raw`^\{"type":"data","data":\[(?:(?:${MOVE}|${RESULT}),?)+\]\}$`);
const MOVES = new RegExp(MOVE, "g");
const RESULTS = new RegExp(RESULT, "g");
const PONG = '{"type":"pong"}';

/** A client keeps each push until it has the result. */
const MAX_HELD = 1000;

/**
 * Only a move of a cursor may be dropped, since the next replaces it. A client that misses the result of any push connects again,
 * and repeats its edits over what others have done since. But the result of a push with no edit can wait for the next saved message.
 */
export class Outlet {
  /** The client's clock at its last push that had an edit. */
  editedAt = -1;
  readonly #connection: Connection;
  readonly #held: string[] = [];
  /** Its first push announces it, which is saved anyway, so that result does not wait. */
  #announced = false;

  constructor(connection: Connection) {
    this.#connection = connection;
  }

  send(text: string): void {
    const results = ONLY_MOVES_AND_RESULTS.test(text) ? [...text.matchAll(RESULTS)] : undefined;
    if (
      this.#announced &&
      results?.every(([, clock]) => Number(clock) > this.editedAt) &&
      this.#held.length < MAX_HELD
    ) {
      this.#held.push(...results.map(([result]) => result));
      const moves = text.match(MOVES);
      if (moves) this.#connection.send(`${DATA}${moves.join()}]}`, { ephemeral: true });
    } else if (text.startsWith(DATA)) {
      this.#announced ||= text.includes('"push_result"');
      this.#connection.send(DATA + [...this.#held.splice(0), text.slice(DATA.length)].join());
    } else {
      this.#connection.send(text, { ephemeral: text === PONG });
    }
  }
}
