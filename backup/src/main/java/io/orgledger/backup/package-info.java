/**
 * Import and export in JSON Lines, straight to and from the store. An organization is one line, or
 * consecutive numbered parts, in the migration format or as the snapshot that an export writes.
 */
package io.orgledger.backup;
