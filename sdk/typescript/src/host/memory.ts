import { totalmem } from "node:os";
import { constants, type NodeGCPerformanceDetail, type PerformanceEntry, PerformanceObserver } from "node:perf_hooks";
import { getHeapStatistics } from "node:v8";
import { measureMemory } from "node:vm";
import { now } from "./clock.js";

const MIB = 2 ** 20;
const UNITS: Record<string, number> = { MiB: MIB, GiB: 2 ** 30, TiB: 2 ** 40 };
const LEAST_BUDGET = 256 * MIB;
/** About what Node's own code and the heap's young generation take. */
const RUNTIME_BYTES = 96 * MIB;

// Fractions of the heap's limit, as in the Go SDK. At HIGH actors are put to sleep, until RELIEVED is reached.
// At TIGHT the host takes no new actors, and at EXHAUSTED it refuses calls.
const [RELIEVED, HIGH, TIGHT, EXHAUSTED] = [0.5, 0.6, 0.72, 0.82];
/** How often a host that is refusing work is collected. It allocates little, so V8 might not do that for minutes. */
const REFRESH_EVERY = 250;
/** Such a collection is followed by a rest this many times as long. */
const REST_FACTOR = 4;

/** Returns the budget in bytes: the one that was given, or else three quarters of the cgroup's limit or of the machine. */
export function chooseBudget(bytes: number | undefined, text: string | undefined): number {
  const asked = bytes || (text ? parseSize("BERTH_HOST_MEMORY", text) : 0);
  if (!asked) return Math.max(0.75 * Math.min(totalmem(), process.constrainedMemory() || totalmem()), LEAST_BUDGET);
  if (asked < LEAST_BUDGET) throw new Error(`a memory budget of ${asked} bytes is too small: want at least 256MiB`);
  return asked;
}

/** What a budget leaves for the heap, or V8's own limit if that is less. The fifth is for fragmentation, and for what malloc keeps. */
const heapLimit = (budget: number): number =>
  Math.min(0.8 * (budget - RUNTIME_BYTES), getHeapStatistics().heap_size_limit);

/** Returns the budget of the keys that are loaded on demand: the one that was given, or else a quarter of the heap. */
export function chooseCache(bytes: number | undefined, text: string | undefined, budget: number): number {
  const [asked, most] = [bytes || (text ? parseSize("BERTH_HOST_CACHE", text) : 0), Math.floor(heapLimit(budget) / 2)];
  if (asked >= 0 && asked <= most) return asked || most / 2;
  throw new Error(`the cache is ${asked} bytes: want at most ${most}, which is half of the host's heap`);
}

function parseSize(variable: string, text: string): number {
  const [, amount, unit = ""] = /^([\d.]+)([MGT]iB)$/.exec(text) ?? [];
  const bytes = Number(amount) * (UNITS[unit] ?? Number.NaN);
  if (Number.isNaN(bytes)) throw new Error(`${variable} is "${text}": want an amount such as 4GiB or 512MiB`);
  return bytes;
}

/** The heap's objects and the buffers outside it, with their garbage. */
function allocated(): number {
  const { used_heap_size, external_memory } = getHeapStatistics();
  return used_heap_size + external_memory;
}

/** Says how near the process is to its budget, by what was live after the last full collection. It changes no setting of V8. */
export class Memory {
  /** What the budget leaves for the heap, or V8's own limit if that is less. */
  readonly limit: number;
  #live = 0;
  #fresh = false;
  #collecting = false;
  #refreshAt = 0;
  readonly #observer = new PerformanceObserver((list) => {
    if (list.getEntries().some(isFullCollection)) this.#measure();
  });

  constructor(budget: number) {
    this.limit = heapLimit(budget);
    this.#observer.observe({ entryTypes: ["gc"] });
  }

  get live(): number {
    return this.#live;
  }

  get high(): boolean {
    return this.#live >= HIGH * this.limit;
  }

  get tight(): boolean {
    return this.#live >= TIGHT * this.limit;
  }

  get exhausted(): boolean {
    return this.#live >= EXHAUSTED * this.limit;
  }

  /** The fraction of the live memory that must be freed for the host to take calls again, and yet stay full. */
  get overflow(): number {
    return this.exhausted ? 1 - (((TIGHT + EXHAUSTED) / 2) * this.limit) / this.#live : 0;
  }

  /** Returns the fraction of the live memory that should be freed. It is 0 until the next collection. */
  takeExcess(): number {
    const excess = this.#fresh && this.high ? 1 - (RELIEVED * this.limit) / this.#live : 0;
    this.#fresh = false;
    return excess;
  }

  /**
   * Starts a collection before memory could have become tight. All that was allocated since the last may turn out to be
   * live, and V8 knows nothing of the budget. The collection is incremental, so the host keeps its leases.
   */
  check(): void {
    if (this.#collecting) return;
    const room = Math.max(((HIGH + TIGHT) / 2) * this.limit - this.#live, this.limit / 20);
    const began = now();
    const overdue = allocated() > this.#live + room;
    if (!overdue && !(this.tight && began >= this.#refreshAt)) return;
    this.#collecting = true;
    const ended = () => {
      this.#collecting = false;
      this.#refreshAt = now() + Math.max(REFRESH_EVERY, REST_FACTOR * (now() - began));
      this.#measure();
    };
    measureMemory({ execution: "eager" }).then(ended, ended);
  }

  close(): void {
    this.#observer.disconnect();
  }

  #measure(): void {
    this.#live = allocated();
    this.#fresh = true;
  }
}

function isFullCollection(entry: PerformanceEntry): boolean {
  const { detail } = entry as PerformanceEntry & { detail?: NodeGCPerformanceDetail };
  return detail?.kind === constants.NODE_PERFORMANCE_GC_MAJOR;
}
