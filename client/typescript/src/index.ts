/** Producers and workers for Tiller, the exactly-once work queue. */

export {
  Client,
  type ClientOptions,
  type QueueFields,
  type QuotaLimits,
  type TopicInfo,
  type TopicSummary,
} from "./client.js";
export { type ErrorCode, TillerError } from "./errors.js";
export type { IdempotentReceipt, IdempotentSendOptions } from "./idempotent.js";
export type { Content, Destination, Message, SendOptions } from "./messages.js";
export type { NamedProducer, Producer } from "./producer.js";
export type { TraceHeaders } from "./tracing.js";
export type { Handler, Transaction } from "./transaction.js";
export type { Worker, WorkerOptions } from "./worker.js";
