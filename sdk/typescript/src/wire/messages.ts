// The messages of proto/, which `npm run build` generates.

export * from "./generated/berth/v1/alarm_pb.js";
export * from "./generated/berth/v1/auth_pb.js";
export * from "./generated/berth/v1/call_pb.js";
export * from "./generated/berth/v1/host_pb.js";
export * from "./generated/berth/v1/link_pb.js";
export * from "./generated/berth/v1/socket_pb.js";
export * from "./generated/berth/v1/stream_pb.js";
export * from "./generated/berth/v1/task_pb.js";
