// JavaScriptTest runs this file with the endpoint, region and credentials in the environment.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { QueueDoesNotExist, ReceiptHandleIsInvalid, SQS } from "@aws-sdk/client-sqs";
import { Consumer } from "sqs-consumer";

assert.match(process.env.AWS_ENDPOINT_URL_SQS, /^http:\/\/127\.0\.0\.1:/);
const sqs = new SQS();

async function createQueue(suffix, Attributes) {
  return (await sqs.createQueue({ QueueName: randomUUID() + suffix, Attributes })).QueueUrl;
}

/** Runs a consumer until it has deleted `messageCount` messages. */
async function consumeMessages(messageCount, options) {
  const consumer = Consumer.create({ waitTimeSeconds: 1, ...options });
  let deletedCount = 0;
  await new Promise((resolve, reject) => {
    consumer.on("error", reject);
    consumer.on("message_processed", () => ++deletedCount === messageCount && resolve());
    consumer.start();
  }).finally(() => consumer.stop({ abort: true }));
}

async function countMessages(QueueUrl) {
  const { Attributes } = await sqs.getQueueAttributes({ QueueUrl, AttributeNames: ["All"] });
  return +Attributes.ApproximateNumberOfMessages + +Attributes.ApproximateNumberOfMessagesNotVisible;
}

test("the SDK round-trips a message and reports typed errors", async () => {
  const QueueUrl = await createQueue("");
  const MessageAttributes = {
    photo: { DataType: "Binary.png", BinaryValue: Uint8Array.of(0, 255) },
    weight: { DataType: "Number", StringValue: "1.5" },
  };
  const sent = await sqs.sendMessage({ QueueUrl, MessageBody: "größe 📦", MessageAttributes });
  const { Messages } = await sqs.receiveMessage({
    QueueUrl,
    WaitTimeSeconds: 20,
    MessageAttributeNames: ["All"],
  });

  assert.deepEqual(
    Messages.map((message) => [message.MessageId, message.Body, message.MessageAttributes]),
    [[sent.MessageId, "größe 📦", MessageAttributes]],
  );
  await assert.rejects(sqs.deleteMessage({ QueueUrl, ReceiptHandle: "x" }), ReceiptHandleIsInvalid);
  await assert.rejects(sqs.getQueueUrl({ QueueName: "missing" }), QueueDoesNotExist);
});

test("sqs-consumer retries a failed message before the later ones of its group", async () => {
  const queueUrl = await createQueue(".fifo", { FifoQueue: "true", ContentBasedDeduplication: "true" });
  const bodies = ["0", "1", "2", "3"];
  await sqs.sendMessageBatch({
    QueueUrl: queueUrl,
    Entries: bodies.map((body) => ({ Id: body, MessageBody: body, MessageGroupId: "group" })),
  });
  const handledBodies = [];

  await consumeMessages(bodies.length, {
    queueUrl,
    batchSize: 10,
    terminateVisibilityTimeout: true,
    suppressFifoWarning: true,
    handleMessage: async (message) => {
      if (handledBodies.push(message.Body) === 2) {
        throw new Error("the first attempt of the second message fails");
      }
      return message;
    },
  });

  assert.deepEqual(handledBodies, ["0", "1", "1", "2", "3"]);
  assert.equal(await countMessages(queueUrl), 0);
});

test("sqs-consumer deletes batches", async () => {
  const queueUrl = await createQueue("");
  const bodies = Array.from({ length: 25 }, (_, index) => String(index));
  await Promise.all(bodies.map((MessageBody) => sqs.sendMessage({ QueueUrl: queueUrl, MessageBody })));
  const handledBodies = [];

  await consumeMessages(bodies.length, {
    queueUrl,
    batchSize: 10,
    handleMessageBatch: async (messages) => {
      handledBodies.push(...messages.map((message) => message.Body));
      return messages;
    },
  });

  assert.deepEqual(handledBodies.sort(), bodies.sort());
  assert.equal(await countMessages(queueUrl), 0);
});
