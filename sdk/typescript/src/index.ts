// @berth/sdk defines actors and hosts them. To call one, see @berth/sdk/client; to test one, @berth/sdk/testing.

export type * from "./context.js";
export {
  type ActorDefinition,
  type ActorSpec,
  actor,
  local,
  type RawMethod,
  raw,
  type Schedule,
  type StateOf,
  type Storable,
} from "./definition.js";
export { BadRequest, BerthError, type ErrorCode } from "./errors.js";
export type { Log, ServeOptions } from "./host/options.js";
export { serve } from "./host/serve.js";
export * from "./tasks.js";
export type { TokenSource } from "./token.js";
