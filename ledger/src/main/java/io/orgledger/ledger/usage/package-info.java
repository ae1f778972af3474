/** Usage events, meter totals and the unbilled usage per quarter hour. */
package io.orgledger.ledger.usage;
