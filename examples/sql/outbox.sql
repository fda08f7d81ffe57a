-- Changes when the server restarts or fails over, and when the table is restored from a dump.
CREATE FUNCTION get_outbox_incarnation() RETURNS text LANGUAGE sql STABLE AS $$
  SELECT concat(extract(epoch FROM pg_postmaster_start_time()), pg_relation_filepath(to_regclass('outbox')))
$$;

-- The application inserts queue, key and body in the same transaction as its own changes.
CREATE TABLE outbox (
  id bigserial PRIMARY KEY,
  queue text NOT NULL,
  key text,
  body bytea NOT NULL,
  sequence bigint UNIQUE, -- Assigned by the relay.
  incarnation text NOT NULL DEFAULT get_outbox_incarnation()
);

-- Rows that wait for an operator. The other rows of their queue and key wait too.
CREATE TABLE outbox_held (
  id bigint NOT NULL,
  queue text NOT NULL,
  key text,
  body bytea NOT NULL,
  reason text NOT NULL
);

CREATE TABLE outbox_counter (
  last_sequence bigint NOT NULL,
  epoch bigint NOT NULL DEFAULT 0, -- Of the producer.
  relay_id uuid, -- The holder of the lease.
  lease_expires_at timestamptz NOT NULL DEFAULT '-infinity'
);
INSERT INTO outbox_counter VALUES (0);
