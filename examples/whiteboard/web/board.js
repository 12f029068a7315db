// A page's copy of one board, and the socket that keeps it true. Nothing here draws.
//
// While a socket is open, Berth skips and repeats nothing. When one closes, it does not say what arrived.
// So each new socket asks for the rest of the log, and sends again every mark that is not yet in it.

const WINDOW = 128; // marks on their way at once, so that a long backlog does not hold up pings and reads
const LATE_MS = 2_000;
const DEAD_MS = 20_000; // a node that has lost the board says so sooner, so this is for one that is frozen
const LONGEST_PAUSE_MS = 3_000;
const FAILURES_TO_TELL = 5;

export class Board {
  /** A beginning of the actor's log. */
  marks = [];
  /** Our latest marks. It grows until all of them are in the log, and then starts afresh. */
  drafts = [];
  /** "connecting", "loading", "live", "waiting" (open, but the board is slow to answer) or "reconnecting". */
  state = "connecting";
  /** From the last ping: { home, host, people, trip }. */
  whereabouts = {};
  /** Why the board refuses us, if it does. */
  problem = "";

  #pen = crypto.randomUUID();
  #page = crypto.randomUUID(); // lets the board close our last socket; unlike the pen, nobody else sees it
  #drawn = 0; // the number of our last mark,
  #sent = 0; // of the last sent on this socket,
  #saved = 0; // and of the last seen in the log
  #pointer; // if it has yet to be sent
  #edition = "";
  #socket;
  #failures = 0;
  #retry;
  #asked; // when, if the board owes us an answer
  #url;
  #on;

  /** `url()` says where to connect next, and ends in a query. `on` has change(), cursor(cursor) and left(id). */
  constructor(url, on) {
    this.#url = url;
    this.#on = on;
    this.connect();
    setInterval(() => this.#check(), 1000);
  }

  /** Whether several sockets in a row have failed, as when the datacenter that they go to is gone. */
  get unreachable() {
    return this.#failures >= FAILURES_TO_TELL;
  }

  draw(colour, width, points) {
    this.drafts.push({ pen: this.#pen, n: ++this.#drawn, colour, width, points });
    this.#sendMarks();
    this.#on.change();
  }

  /** Shows the others where we are. While the board is out of reach, only the latest place is kept. */
  point(colour, at) {
    this.#pointer = { colour, at };
    this.#sendPointer();
  }

  /** Opens a socket, in place of any other. */
  connect() {
    this.#hangUp();
    const query = new URLSearchParams({ edition: this.#edition, from: this.marks.length, "berth-refusal": "close" });
    query.set("page", this.#page);
    this.#asked = performance.now();
    this.#socket = Object.assign(new WebSocket(`${this.#url()}&${query}`), {
      onopen: () => {
        this.#sent = 0;
        this.#ping();
        this.#sendMarks();
      },
      onmessage: ({ data }) => this.#hear(JSON.parse(data)),
      onclose: ({ code, reason }) => this.#reconnect(code === 1008 || code === 1011 ? reason : ""),
    });
  }

  #hangUp() {
    clearTimeout(this.#retry);
    if (this.#socket) Object.assign(this.#socket, { onmessage: null, onclose: null }).close();
    this.#asked = undefined;
    if (this.state !== "connecting") this.state = "reconnecting";
  }

  #reconnect(problem) {
    this.#hangUp();
    this.problem = problem;
    const pause = Math.min(LONGEST_PAUSE_MS, 200 * 2 ** this.#failures++);
    this.#retry = setTimeout(() => this.connect(), pause * (0.5 + Math.random() / 2));
    this.#on.change();
  }

  #hear({ log, pong, full, cursor, left }) {
    if (cursor) return this.#on.cursor(cursor);
    if (left) return this.#on.left(left);
    if (log) this.#append(log);
    if (pong) this.#pong(pong);
    if (full) this.problem = "This board is full. Type another name above.";
    this.#on.change();
  }

  #append({ edition, from, marks, more }) {
    if (edition !== this.#edition) [this.#edition, this.marks] = [edition, []];
    if (from !== this.marks.length) return; // drawn while we are loading: it comes again in its turn
    this.marks.push(...marks);
    // It never falls, even if the board has gone back: the drafts up to it are gone, and cannot be sent again.
    this.#saved = Math.max(this.#saved, marks.findLast((mark) => mark.pen === this.#pen)?.n ?? 0);
    if (this.#saved === this.#drawn) this.drafts = [];
    if (more) this.#send({ read: this.marks.length });
    this.#sendMarks();
    if (this.state.endsWith("connecting")) this.problem = "";
    this.state = more ? "loading" : "live";
  }

  #sendMarks() {
    this.#sent = Math.max(this.#sent, this.#saved);
    while (this.#sent < Math.min(this.#drawn, this.#saved + WINDOW)) {
      this.#send({ draw: this.drafts[++this.#sent - this.drafts[0].n] });
    }
  }

  #sendPointer() {
    if (!this.#pointer || this.state !== "live") return;
    this.#send({ point: this.#pointer });
    this.#pointer = undefined;
  }

  #ping() {
    this.#asked = performance.now();
    this.#send({ ping: true });
  }

  #pong(pong) {
    this.whereabouts = { ...pong, trip: performance.now() - this.#asked };
    this.#asked = undefined;
    this.#failures = 0;
    if (this.state === "waiting") this.state = "live";
    this.#sendPointer();
  }

  #check() {
    const waited = performance.now() - this.#asked;
    if (waited > DEAD_MS) this.#reconnect("");
    else if (waited > LATE_MS && this.state === "live") this.state = "waiting";
    else if (this.#asked === undefined && this.#socket.readyState === WebSocket.OPEN) this.#ping();
    this.#on.change();
  }

  #send(request) {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(request));
  }
}
