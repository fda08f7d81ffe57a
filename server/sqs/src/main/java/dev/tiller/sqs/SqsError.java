package dev.tiller.sqs;

/** The errors of the SQS API. SDKs choose their exceptions and retries by status and code. */
enum SqsError {
  ACCESS_DENIED(403, "AccessDenied"),
  BATCH_ENTRY_IDS_NOT_DISTINCT(400, "BatchEntryIdsNotDistinct", "BatchEntryIdsNotDistinct"),
  BATCH_REQUEST_TOO_LONG(400, "BatchRequestTooLong", "BatchRequestTooLong"),
  EMPTY_BATCH_REQUEST(400, "EmptyBatchRequest", "EmptyBatchRequest"),
  INTERNAL_FAILURE(500, "InternalFailure"),
  INVALID_ACTION(400, "InvalidAction"),
  INVALID_ATTRIBUTE_NAME(400, "InvalidAttributeName"),
  INVALID_ATTRIBUTE_VALUE(400, "InvalidAttributeValue"),
  INVALID_BATCH_ENTRY_ID(400, "InvalidBatchEntryId", "InvalidBatchEntryId"),
  INVALID_CLIENT_TOKEN_ID(403, "InvalidClientTokenId"),
  INVALID_MESSAGE_CONTENTS(400, "InvalidMessageContents"),
  INVALID_PARAMETER_VALUE(400, "InvalidParameterValue"),
  MESSAGE_NOT_INFLIGHT(400, "MessageNotInflight", "MessageNotInflight"),
  MISSING_PARAMETER(400, "MissingParameter"),
  OVER_LIMIT(403, "OverLimit"),
  QUEUE_DELETED_RECENTLY(400, "QueueDeletedRecently", "QueueDeletedRecently"),
  QUEUE_DOES_NOT_EXIST(400, "QueueDoesNotExist", "NonExistentQueue"),
  QUEUE_NAME_EXISTS(400, "QueueNameExists") {
    @Override
    String getQueryCode() {
      return "QueueAlreadyExists";
    }
  },
  RECEIPT_HANDLE_IS_INVALID(400, "ReceiptHandleIsInvalid"),
  REQUEST_EXPIRED(400, "RequestExpired"),
  /** A caller that still waits repeats the request with a later date. */
  REQUEST_SUPERSEDED(503, "RequestExpired"),
  REQUEST_THROTTLED(429, "RequestThrottled"),
  RESOURCE_NOT_FOUND(404, "ResourceNotFoundException"),
  SERVICE_UNAVAILABLE(503, "ServiceUnavailable"),
  TOO_MANY_ENTRIES(400, "TooManyEntriesInBatchRequest", "TooManyEntriesInBatchRequest"),
  UNSUPPORTED_OPERATION(400, "UnsupportedOperation", "UnsupportedOperation");

  private final int status;
  private final String type;
  private final String queryCode;

  SqsError(int status, String type) {
    this.status = status;
    this.type = type;
    queryCode = type;
  }

  SqsError(int status, String type, String queryCodeSuffix) {
    this.status = status;
    this.type = type;
    queryCode = "AWS.SimpleQueueService." + queryCodeSuffix;
  }

  int getStatus() {
    return status;
  }

  String getType() {
    return type;
  }

  /** Returns the code of SQS's earlier XML protocol, which the SDKs still report. */
  String getQueryCode() {
    return queryCode;
  }

  /** Returns whether a batch reports this error for one entry, instead of failing as a whole. */
  boolean isEntryError() {
    return (status == 400 && this != QUEUE_DOES_NOT_EXIST && this != REQUEST_EXPIRED)
        || this == OVER_LIMIT;
  }

  /** Returns whether an earlier attempt of any action can have escaped this error. */
  boolean isTransient() {
    return status == 429 || status == 503 || this == INVALID_CLIENT_TOKEN_ID;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  SqsException createException(String format, Object... arguments) {
    return new SqsException(this, format.formatted(arguments));
  }
}
