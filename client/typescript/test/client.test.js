import { deepEqual, ok, rejects } from "node:assert/strict";
import { test } from "node:test";
import { createProblem, startMocks } from "./mock-broker.js";

test("a refusal of an idempotent send is final only if every copy gets it", async (context) => {
  const { client, broker } = await startMocks(context, { sendTimeoutMs: 100 });
  const expectedCodes = {
    OVERLOADED: "OUTCOME_UNKNOWN",
    QUEUE_NOT_FOUND: "OUTCOME_UNKNOWN",
    QUOTA_EXCEEDED: "OUTCOME_UNKNOWN",
    UNAUTHENTICATED: "OUTCOME_UNKNOWN",
    CONFLICT: "CONFLICT",
    PERMISSION_DENIED: "PERMISSION_DENIED",
  };
  for (const [refusal, code] of Object.entries(expectedCodes)) {
    broker.routes.messages = () => createProblem(refusal);
    const receipt = client.sendIdempotent("queue", "key", "body", { idempotencyKey: "1" });
    await rejects(receipt, { code, message: new RegExp(refusal) });
  }
});

test("idempotent retries have the age of the first unanswered attempt", async (context) => {
  const { client, broker } = await startMocks(context);
  const codes = ["OVERLOADED", "OUTCOME_UNKNOWN", "OUTCOME_UNKNOWN", "QUEUE_NOT_FOUND"];
  broker.routes.messages = () => createProblem(codes.shift());
  const receipt = client.sendIdempotent("queue", "key", "body", { idempotencyKey: "1" });
  await rejects(receipt, { code: "OUTCOME_UNKNOWN", message: /QUEUE_NOT_FOUND/ });
  const ages = broker.requests.map((request) => request.headers["tiller-retry-age-ms"]);
  deepEqual(ages.slice(0, 2), [undefined, undefined]);
  ok(Number(ages[2]) > 0 && Number(ages[3]) > Number(ages[2]), String(ages));
});

test("a refusal after a write has lost its ticket is unknown", async (context) => {
  const { client, broker } = await startMocks(context);
  const conflict = createProblem("CONFLICT");
  const replies = [{ ...conflict, ticket: "1" }, { ...conflict, ticket: "2" }, conflict];
  broker.routes.rotate = () => replies.shift();
  await rejects(client.rotateToken("name"), { code: "OUTCOME_UNKNOWN" });

  replies.push({ ...conflict, ticket: "3" }, conflict);
  await rejects(client.rotateToken("name"), { code: "CONFLICT" });
});
