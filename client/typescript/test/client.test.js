import { rejects } from "node:assert/strict";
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

test("a refusal after a write has lost its ticket is unknown", async (context) => {
  const { client, broker } = await startMocks(context);
  const conflict = createProblem("CONFLICT");
  const replies = [{ ...conflict, ticket: "1" }, { ...conflict, ticket: "2" }, conflict];
  broker.routes.rotate = () => replies.shift();
  await rejects(client.rotateToken("name"), { code: "OUTCOME_UNKNOWN" });

  replies.push({ ...conflict, ticket: "3" }, conflict);
  await rejects(client.rotateToken("name"), { code: "CONFLICT" });
});
