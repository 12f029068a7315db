// tldraw's own client and store, over a browser's WebSocket that connects again whenever it closes.

import { atom } from "@tldraw/state";
import { Store } from "@tldraw/store";
import { type TLPersistentClientSocket, TLSyncClient } from "@tldraw/sync-core";
import { createTLSchema, type TLRecord, type TLShape, type TLStoreProps } from "@tldraw/tlschema";

type StatusListener = Parameters<TLPersistentClientSocket["onStatusChange"]>[0];

class Link implements TLPersistentClientSocket {
  connectionStatus: "online" | "offline" = "offline";
  opens = 0;
  /** The bytes of the largest message that has come. */
  largest = 0;

  #socket: WebSocket | undefined;
  #closed = false;
  #onMessage: (message: object) => void = () => {};
  #onStatus: StatusListener = () => {};

  constructor(url: string) {
    void this.#keep(url);
  }

  sendMessage(message: object): void {
    this.#socket?.send(JSON.stringify(message));
  }

  onReceiveMessage(listener: (message: object) => void) {
    this.#onMessage = listener;
    return () => {};
  }

  onStatusChange(listener: StatusListener) {
    this.#onStatus = listener;
    return () => {};
  }

  restart(): void {
    this.#socket?.close();
  }

  close(): void {
    this.#closed = true;
    this.restart();
  }

  async #keep(url: string): Promise<void> {
    while (!this.#closed) {
      const socket = new WebSocket(url);
      this.#socket = socket;
      socket.onopen = () => {
        this.opens++;
        this.#become("online");
      };
      socket.onmessage = ({ data }: MessageEvent<string>) => {
        this.largest = Math.max(this.largest, data.length);
        this.#onMessage(JSON.parse(data));
      };
      await new Promise((resume) => socket.addEventListener("close", resume));
      this.#become("offline");
      await new Promise((resume) => setTimeout(resume, 100));
    }
  }

  #become(status: "online" | "offline"): void {
    this.connectionStatus = status;
    this.#onStatus({ status });
  }
}

export class User {
  readonly store = new Store<TLRecord, TLStoreProps>({
    schema: createTLSchema(),
    props: { defaultName: "" } as TLStoreProps,
  });
  loaded = false;
  readonly link: Link;
  readonly client: TLSyncClient<TLRecord>;

  constructor(url: string) {
    this.link = new Link(url);
    this.client = new TLSyncClient<TLRecord>({
      store: this.store as Store<TLRecord>,
      socket: this.link,
      presence: atom("presence", null),
      onLoad: () => {
        this.loaded = true;
      },
      onSyncError(reason) {
        throw new Error(reason);
      },
    });
  }

  get shapes(): TLShape[] {
    return this.store.allRecords().filter((record) => record.typeName === "shape");
  }

  /** Whether the server has yet to confirm that the user added a shape. tldraw has no public way to ask. */
  isAdding(id: string): boolean {
    return id in Reflect.get(this.client, "speculativeChanges").added;
  }

  leave(): void {
    this.client.close();
    this.link.close();
  }
}

export const rectangle = (name: string, x = 0) =>
  ({
    ...{ id: `shape:${name}`, typeName: "shape", type: "geo", parentId: "page:page", index: "a1" },
    ...{ x, y: 0, rotation: 0, isLocked: false, opacity: 1, meta: {} },
    props: {
      ...{ geo: "rectangle", w: 100, h: 100, growY: 0, scale: 1, url: "", richText: { type: "doc", content: [] } },
      ...{ color: "black", labelColor: "black", fill: "none", dash: "draw", size: "m", font: "draw" },
      ...{ align: "middle", verticalAlign: "middle" },
    },
  }) as unknown as TLShape;
