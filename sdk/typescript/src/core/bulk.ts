// Bulky questions take turns: large Saves, and Loads of more than a first page. Sent all at once,
// they would queue ahead of leases and small calls, and then all be sent again for being late.

import { RESEND_EVERY } from "./host.js";
import { Queue } from "./queue.js";

export const MIN_BULK = 32 << 10;
/** About how much of an actor's state one frame carries. */
export const PAGE_BYTES = 256 << 10;
/** No bulky question is asked while this much is unanswered. */
const WINDOW = 512 << 10;

export interface Ticket {
  readonly bytes: number;
  /** Of a journal's Save: when that journal began to stage, or to apply. */
  readonly phaseBegan: number | undefined;
  readonly ask: () => void;
  state: "waiting" | "asked" | "done";
}

/** How long an answer may take before its question is repeated. */
export const patience = (ticket: Ticket | undefined): number =>
  RESEND_EVERY * (1 + Math.min(Math.floor((ticket?.bytes ?? 0) / PAGE_BYTES), 3));

interface Place {
  ticket: Ticket;
}

export class BulkLine {
  readonly #waiting = new Queue<Place>();
  #asked = 0;

  /** If the ticket has to wait, ask is called when its turn comes. */
  join(bytes: number, phaseBegan: number | undefined, ask: () => void): Ticket {
    const ticket: Ticket = { bytes, phaseBegan, ask, state: this.#asked < WINDOW ? "asked" : "waiting" };
    if (ticket.state === "asked") this.#asked += bytes;
    else this.#waiting.push({ ticket });
    return ticket;
  }

  leave(ticket: Ticket): void {
    if (ticket.state === "asked") this.#asked -= ticket.bytes;
    ticket.state = "done";
    while (this.#asked < WINDOW && !this.#waiting.empty) {
      const next = this.#favorOldestJournal(this.#waiting.shift() as Place);
      if (next.state !== "waiting") continue;
      next.state = "asked";
      this.#asked += next.bytes;
      next.ask();
    }
  }

  /**
   * Returns whose turn it is. A journal changes places with the one that has been staging, or applying, for longest.
   * If journals shared the turns evenly they would all end together, and perhaps all too late. Other questions keep their places.
   */
  #favorOldestJournal(first: Place): Ticket {
    const began = ({ ticket }: Place) =>
      (ticket.state === "waiting" ? ticket.phaseBegan : undefined) ?? Number.POSITIVE_INFINITY;
    if (began(first) === Number.POSITIVE_INFINITY) return first.ticket;
    let oldest = first;
    for (const place of this.#waiting) if (began(place) < began(oldest)) oldest = place;
    [first.ticket, oldest.ticket] = [oldest.ticket, first.ticket];
    return first.ticket;
  }
}
