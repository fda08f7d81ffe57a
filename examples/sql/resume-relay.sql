-- Resumes a stopped relay, and holds all pending rows. It changes nothing if the relay is not stopped.
BEGIN ISOLATION LEVEL READ COMMITTED;
-- The lock waits for each open or prepared transaction that has inserted a row. After a timeout, end those and repeat this.
SET LOCAL lock_timeout = '5 s';
LOCK outbox IN EXCLUSIVE MODE;
WITH resumed AS (
  UPDATE outbox_counter SET stop_reason = NULL WHERE stop_reason IS NOT NULL RETURNING true
), pending AS (
  DELETE FROM outbox USING resumed RETURNING id, queue, key, body
)
INSERT INTO outbox_held SELECT *, 'may have been sent' FROM pending;
COMMIT;
