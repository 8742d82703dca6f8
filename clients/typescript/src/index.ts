export { Client, type Access, type ClientOptions, type SendOptions } from "./client.js";
export type { ConsumeOptions, Consumer } from "./consumer.js";
export { TandemError, type ErrorKind } from "./error.js";
export { parseJson, stringifyJson } from "./json.js";
export type { QueryOptions } from "./query.js";
export type { ScannedMail, ScannedState, ScanOptions } from "./scan.js";
export * from "./types.js";
export type { Token } from "./token.js";
