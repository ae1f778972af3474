package io.orgledger.internal.log;

/** The writes of one round of one key after a version. */
public record RecordQuery(String key, long round, long afterVersion) {}
