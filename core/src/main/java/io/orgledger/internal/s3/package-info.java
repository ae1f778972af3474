/** The S3 implementation of the object store interface. */
package io.orgledger.internal.s3;
