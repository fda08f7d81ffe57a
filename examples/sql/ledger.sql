CREATE TABLE accounts (
  account text PRIMARY KEY,
  balance bigint NOT NULL DEFAULT 0,
  fencing_token bigint NOT NULL -- The highest with which the account was written.
);

CREATE TABLE applied_messages (
  account text REFERENCES accounts,
  message_id text,
  PRIMARY KEY (account, message_id)
);
