-- The application inserts queue, key and body in the same transaction as its own changes.
CREATE TABLE outbox (
  id bigserial PRIMARY KEY,
  queue text NOT NULL,
  key text,
  body bytea NOT NULL,
  sequence bigint UNIQUE -- Assigned by the relay.
);

CREATE TABLE outbox_counter (last_sequence bigint NOT NULL);
INSERT INTO outbox_counter VALUES (0);
