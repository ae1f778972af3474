/** The layout of an organization's state: entry names, value codecs and paged scans. */
package io.orgledger.ledger.storage;
