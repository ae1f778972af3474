/**
 * The public API for applications that embed a replica.
 *
 * <p>An application defines {@link io.orgledger.api.Command commands} and {@link
 * io.orgledger.api.Query queries} over the state of one key, registers them with a {@link
 * io.orgledger.api.Replica}, and submits them to any replica. {@link io.orgledger.api.StoreReader}
 * and {@link io.orgledger.api.StoreWriter} use the bucket without a replica.
 *
 * <p>Every reference is non-null unless it is annotated {@code @Nullable}. Byte arrays are not
 * copied by records or codecs, and must not be modified after they are passed in.
 */
package io.orgledger.api;
