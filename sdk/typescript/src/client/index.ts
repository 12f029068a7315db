// @berth/sdk/client calls actors from Node.js or a browser. It imports nothing of a host's.

export type { Message, SocketClose } from "../context.js";
export { BerthError, type ErrorCode } from "../errors.js";
export type { Received, Stream } from "../stubs.js";
export type { TaskRef } from "../tasks.js";
export type { TokenSource } from "../token.js";
export { Client, type ClientOptions } from "./client.js";
export type {
  ActorHandle,
  ActorInfo,
  ActorOptions,
  CallOptions,
  ChangeOptions,
  ReplyInfo,
  RequestOptions,
} from "./handle.js";
export type { OutputEvent, OutputOptions } from "./output.js";
export type { Socket, SocketOptions } from "./socket.js";
export type { Durability } from "./transport.js";
