/** The formats of pages, and their cache, loads, pins and garbage collection. */
package io.orgledger.internal.page;
