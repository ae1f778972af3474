package io.orgledger.internal.s3;

import io.orgledger.api.StoreLocation;
import io.orgledger.api.StoreLocation.Shard;
import io.orgledger.internal.http.StoreDialect;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Selects the dialect of a bucket by its name, as the AWS SDKs do. */
public final class S3Dialects {
  private static final Pattern DIRECTORY_BUCKET_NAME = Pattern.compile(".+--([a-z0-9-]+)--x-s3");

  private S3Dialects() {}

  public static StoreDialect createDialect(
      StoreLocation location, Shard shard, S3Credentials credentials) {
    String zoneId = findZoneId(shard);
    return zoneId == null
        ? new S3Dialect(location, shard, credentials, /* zoneId= */ null)
        : new DirectoryBucketDialect(
            new S3Dialect(location, shard, credentials, zoneId), credentials);
  }

  /** Returns the zone of a directory bucket, such as {@code use1-az4}, and null for any other. */
  public static @Nullable String findZoneId(Shard shard) {
    Matcher matcher = DIRECTORY_BUCKET_NAME.matcher(shard.bucket());
    return matcher.matches() ? matcher.group(1) : null;
  }
}
