// tldraw's room as an actor, through tldraw's public API alone.

import { actor, type Connection, type Context, type Instance, local } from "@berth/sdk";
import { DEFAULT_INITIAL_SNAPSHOT, InMemorySyncStorage, type RoomSnapshot, TLSocketRoom } from "@tldraw/sync-core";
import { Outlet } from "./outlet.js";
import { apply, fitsInKey, Records, type Write } from "./records.js";

interface State {
  /** Deletions are not kept, so a client that has missed one is sent the whole board. */
  lastDeletedAt: number;
  /** That of its records. A board with none has yet to save tldraw's initial records. */
  schema?: RoomSnapshot["schema"];
}

/** What is needed here of a client's message. */
interface Push {
  clientClock: number;
  diff?: Record<string, [operation: string]>;
}

/** A transaction of over 2 MiB is written twice, and a paste may be larger. */
const BYTES_PER_TRANSACTION = 1 << 20;
/** A newcomer gets the whole board in one message, which has at most 32 MiB. */
const MAX_BOARD = 30 << 20;

class Board {
  readonly room: TLSocketRoom;
  readonly #instance: Instance<State>;
  readonly #records = new Records();
  readonly #outlets = new Map<string, Outlet>();
  #savedAt: number;

  constructor(c: Context<State>) {
    const { schema, lastDeletedAt } = c.state;
    // Only once, or a first page that was deleted would come back.
    for (const document of schema ? [] : DEFAULT_INITIAL_SNAPSHOT.documents) {
      if (!c.kv.bytes.get(document.state.id)) c.kv.put(document.state.id, document);
    }
    const storage = new InMemorySyncStorage({
      snapshot: {
        schema: schema ?? DEFAULT_INITIAL_SNAPSHOT.schema,
        documents: this.#records.load(c.kv.bytes),
        documentClock: lastDeletedAt,
        tombstoneHistoryStartsAtClock: lastDeletedAt,
      },
      onChange: () => this.#save(),
    });
    this.#instance = c.instance;
    this.#savedAt = storage.getClock();
    this.room = new TLSocketRoom({
      storage,
      onAfterReceiveMessage: ({ sessionId, stringified }) => this.#vet(sessionId, stringified),
    });
    // A newer tldraw has now migrated the records, which must be saved together with their schema.
    this.#save((run) => run(c));
    c.state.schema = storage.transaction((t) => structuredClone(t.getSchema())).result;
  }

  join(connection: Connection): void {
    const outlet = new Outlet(connection);
    this.#outlets.set(connection.id, outlet);
    const socket = {
      readyState: 1,
      send: (text: string) => {
        this.#save(); // tldraw confirms an edit before it reports the change, and the save must be queued first
        outlet.send(text);
      },
      close: (code?: number, reason?: string) => connection.close(code, reason),
    };
    this.room.handleSocketConnect({ sessionId: connection.id, socket });
  }

  leave(id: string): void {
    this.#outlets.delete(id);
    this.room.handleSocketClose(id);
  }

  /** Sees each message before the room does. An edit that failed later would close every socket, and its author would repeat it for ever. */
  #vet(id: string, text: string): void {
    if (!text.includes('"diff"')) return;
    const { clientClock, diff }: Push = JSON.parse(text);
    const outlet = this.#outlets.get(id);
    if (!diff || !outlet) return;
    outlet.editedAt = clientClock;
    const grows = Object.values(diff).some(([operation]) => operation !== "remove");
    if (!Object.keys(diff).every(fitsInKey)) this.room.closeSession(id, "INVALID_RECORD");
    else if (grows && this.#records.bytes + Buffer.byteLength(text) > MAX_BOARD)
      this.room.closeSession(id, "ROOM_FULL");
  }

  #save(transact = (run: (c: Context<State>) => void): unknown => this.#instance.transact(run)): void {
    const { storage } = this.room;
    const [since, clock] = [this.#savedAt, storage.getClock()];
    const diff = clock > since && storage.transaction((t) => t.getChangesSince(since)).result?.diff;
    if (!diff) return;
    this.#savedAt = clock;
    const puts = Object.values(diff.puts).map((put) => {
      const state = Array.isArray(put) ? put[1] : put;
      return this.#records.change(state.id, { state, lastChangedClock: clock });
    });
    for (const writes of inBatches([...puts, ...diff.deletes.map((id) => this.#records.change(id))])) {
      transact((c) => {
        if (diff.deletes.length > 0) c.state.lastDeletedAt = clock;
        apply(c.kv.bytes, writes);
      });
    }
  }
}

function* inBatches(records: Write[][]): Generator<Write[]> {
  let [start, bytes] = [0, 0];
  for (const [i, writes] of records.entries()) {
    for (const [key, value] of writes) bytes += 100 + key.length + (value?.length ?? 0);
    if (bytes < BYTES_PER_TRANSACTION && i < records.length - 1) continue;
    yield records.slice(start, i + 1).flat();
    [start, bytes] = [i + 1, 0];
  }
}

const boards = local(
  (c: Context<State>) => new Board(c),
  ({ room }) => room.close(),
);

export const board = actor({
  name: "tldraw",
  boundSockets: true,
  state: { lastDeletedAt: 0 },
  methods: { host: (c) => c.host },
  onConnect: (c, connection) => c.local(boards).join(connection),
  onMessage: (c, { id }, message) => c.local(boards).room.handleSocketMessage(id, message),
  onClose: (c, { id }) => c.local(boards).leave(id),
});
