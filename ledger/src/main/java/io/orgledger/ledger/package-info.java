/** Usage, invoices, jobs and application entries, built on the public API of the library. */
package io.orgledger.ledger;
