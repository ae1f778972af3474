/** The heads of keys: the only code that puts one, and the evidence that a new round needs. */
package io.orgledger.internal.head;
