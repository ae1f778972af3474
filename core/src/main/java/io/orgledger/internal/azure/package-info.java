/** The dialect of Azure Blob Storage. */
package io.orgledger.internal.azure;
