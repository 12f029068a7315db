import type { Turn } from "./turn.js";

const MAX_EXCUSES = 3;
const MAX_EVENTS = 1024;

/**
 * Counts the runs of sockets' events whose failure has been put down to a pause of the host.
 * Code that blocks without computing looks like a pause in every run, and its gateway would repeat the event for ever.
 */
export class Excuses {
  /** The least recently excused first. */
  readonly #byEvent = new Map<string, number>();

  /** Reports whether a turn's failure may be excused once more. Any other turn has a caller or a back-off that bounds it. */
  grant({ task: { job } }: Turn): boolean {
    if (job.type !== "socket") return true;
    const event = `${job.event.connection}/${job.event.kind}/${job.event.number}`;
    const count = (this.#byEvent.get(event) ?? 0) + 1;
    this.#byEvent.delete(event);
    this.#byEvent.set(event, count);
    if (this.#byEvent.size > MAX_EVENTS) this.#byEvent.delete(this.#byEvent.keys().next().value as string);
    return count <= MAX_EXCUSES;
  }
}
