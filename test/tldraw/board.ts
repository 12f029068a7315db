// tldraw's room as an actor, through tldraw's public API alone.

import { actor, type Connection, type Context, type Instance, local } from "@berth/sdk";
import { DEFAULT_INITIAL_SNAPSHOT, InMemorySyncStorage, type RoomSnapshot, TLSocketRoom } from "@tldraw/sync-core";

/** Deletions are not kept, so a client that has missed one is sent the whole board. */
interface State {
  lastDeletedAt: number;
}

/** A transaction of over 2 MiB is written twice, and a paste may be larger. */
const BYTES_PER_TRANSACTION = 1 << 20;

// A message may be dropped if it has only moves of cursors, which the next move replaces, and results of pushes. A client that misses
// one of those connects again, and repeats what it has not had confirmed. Parsing would cost as much as all the rest of the room.
const FLEETING = String.raw`"(?:cursor|camera|lastActivityTimestamp)":\["put",(?:\d+|\{[^{}]*\})\],?`;
const MOVE = String.raw`"patch","diff":\{"instance_presence:[\w-]+":\["patch",\{(?:${FLEETING})+\}\]\},"serverClock":\d+`;
const RESULT = '"push_result","clientClock":\\d+,"serverClock":\\d+,"action":"commit"';
const MAY_BE_DROPPED = new RegExp(
  String.raw`^\{"type":(?:"pong"|"data","data":\[(?:\{"type":(?:${MOVE}|${RESULT})\},?)+\])\}$`,
);

class Board {
  readonly room: TLSocketRoom;
  readonly #instance: Instance<State>;
  #savedAt: number;

  constructor(c: Context<State>) {
    const saved = Array.from(c.kv.scan<RoomSnapshot["documents"][0]>(), ([, document]) => document);
    const storage = new InMemorySyncStorage({
      snapshot: {
        ...DEFAULT_INITIAL_SNAPSHOT,
        documents: [...DEFAULT_INITIAL_SNAPSHOT.documents, ...saved],
        documentClock: c.state.lastDeletedAt,
        tombstoneHistoryStartsAtClock: c.state.lastDeletedAt,
      },
      onChange: () => this.#save(),
    });
    this.#instance = c.instance;
    this.#savedAt = storage.getClock();
    this.room = new TLSocketRoom({ storage });
  }

  join(connection: Connection): void {
    const socket = {
      readyState: 1,
      send: (text: string) => {
        this.#save(); // tldraw confirms an edit before it reports the change, and the save must be queued first
        connection.send(text, { ephemeral: MAY_BE_DROPPED.test(text) });
      },
      close: (code?: number, reason?: string) => connection.close(code, reason),
    };
    this.room.handleSocketConnect({ sessionId: connection.id, socket });
  }

  #save(): void {
    const { storage } = this.room;
    const [since, clock] = [this.#savedAt, storage.getClock()];
    const diff = clock > since && storage.transaction((t) => t.getChangesSince(since)).result?.diff;
    if (!diff) return;
    this.#savedAt = clock;
    const puts = Object.values(diff.puts).map((put): Write => {
      const state = Array.isArray(put) ? put[1] : put;
      return [state.id, Buffer.from(JSON.stringify({ state, lastChangedClock: clock }))];
    });
    for (const writes of inBatches([...puts, ...diff.deletes.map((id): Write => [id])])) {
      void this.#instance.transact((c) => {
        if (diff.deletes.length > 0) c.state.lastDeletedAt = clock;
        for (const [id, value] of writes) {
          if (value) c.kv.bytes.put(id, value);
          else c.kv.delete(id);
        }
      });
    }
  }
}

type Write = [id: string, value?: Uint8Array];

function* inBatches(writes: Write[]): Generator<Write[]> {
  let [start, bytes] = [0, 0];
  for (const [i, [id, value]] of writes.entries()) {
    bytes += 100 + id.length + (value?.length ?? 0);
    if (bytes < BYTES_PER_TRANSACTION && i < writes.length - 1) continue;
    yield writes.slice(start, i + 1);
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
  onClose: (c, { id }) => c.local(boards).room.handleSocketClose(id),
});
