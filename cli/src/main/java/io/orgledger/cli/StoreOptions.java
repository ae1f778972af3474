package io.orgledger.cli;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The flags that locate the store, for use as a {@code @Mixin}. */
final class StoreOptions {
  @Option(
      names = "--store",
      required = true,
      split = ",",
      paramLabel = "s3://BUCKET/PREFIX",
      description = "The store. List several to shard the objects over them.")
  List<URI> stores = new ArrayList<>();

  @Option(
      names = "--endpoint",
      split = ",",
      paramLabel = "URL",
      description =
          "The S3 endpoint, if it is not AWS. List several to shard the objects over them; with"
              + " several stores, list one per store.")
  List<URI> endpoints = new ArrayList<>();
}
