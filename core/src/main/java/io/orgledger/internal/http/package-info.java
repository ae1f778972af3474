/** HTTP client plumbing that does not depend on a store's dialect. */
package io.orgledger.internal.http;
