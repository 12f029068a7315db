// What a handle asks of a way to reach the nodes that is cheaper than one HTTP request for each attempt. See src/framed.

/**
 * Where the state that an answer shows is on disk when the answer is given: on two disks of the actor's home, from where it
 * normally reaches a second datacenter within a second, or in two datacenters already.
 */
export type Durability = "local" | "replicated";

export interface Operation {
  readonly op: "call" | "getOrCreate" | "lookup" | "consistentLookup" | "destroy" | "reschedule" | "move";
  readonly namespace: string;
  readonly name: string;
  readonly key: string;
  readonly pin?: string | undefined;
  /** The datacenter to create in or move to. */
  readonly home?: string | undefined;
  readonly method?: string | undefined;
  readonly body?: Uint8Array | undefined;
  readonly bytesInput?: boolean;
  readonly noCreate?: boolean;
  readonly replicated?: boolean;
  readonly idempotencyKey?: string | undefined;
  /** The caller chose the idempotency key, and may repeat it much later. */
  readonly keepReceipt?: boolean;
  /** In milliseconds. */
  readonly timeout: number;
  readonly signal?: AbortSignal | undefined;
}

export interface Outcome {
  readonly id: string;
  readonly home: string;
  readonly host: string;
  readonly generation: number;
  readonly durability: Durability;
  readonly created: boolean;
  readonly body: Uint8Array;
}

export interface Transport {
  /** Gets an operation done, with its retries. If it resolves with nothing, nothing has taken effect, and HTTP must be used. */
  send(operation: Operation): Promise<Outcome | undefined>;
}
