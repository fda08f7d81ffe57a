package dev.tiller.backup.s3;

import software.amazon.awssdk.core.SdkResponse;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Fails an attempt whose response lacks what S3 always returns. The SDK takes any status 200 for a
 * success, also with an empty body or a proxy's HTML page.
 */
final class ResponseCheck implements ExecutionInterceptor {
  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes unused) {
    SdkResponse response = context.response();
    if (response instanceof ListObjectsV2Response page) {
      requireField("IsTruncated", page.isTruncated() != null);
      String token = page.nextContinuationToken();
      requireField(
          "NextContinuationToken", !page.isTruncated() || (token != null && !token.isEmpty()));
    } else if (response instanceof GetObjectResponse object) {
      requireField("Content-Length", object.contentLength() != null);
    } else if (response instanceof PutObjectResponse object) {
      requireField("ETag", object.eTag() != null);
    } else if (response instanceof CreateMultipartUploadResponse upload) {
      requireField("UploadId", upload.uploadId() != null);
    } else if (response instanceof UploadPartResponse part) {
      requireField("ETag", part.eTag() != null);
    } else if (response instanceof CompleteMultipartUploadResponse object) {
      requireField("ETag", object.eTag() != null);
    }
  }

  private static void requireField(String name, boolean isPresent) {
    if (!isPresent) {
      throw RetryableException.create(
          "the response lacks " + name + ", so it is incomplete or the endpoint is not S3");
    }
  }
}
