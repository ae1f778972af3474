/**
 * Runs an application's commands, queries, timers and outbox handlers on a key's state. Each layer
 * uses only those below it.
 *
 * <ol>
 *   <li>Runners. {@code ApplicationRunner} implements {@code OperationRunner} with a {@code
 *       RequestRunner} and a {@code DueWorkRunner}. The latter selects between {@code TimerRunner}
 *       and {@code OutboxTransitions}, whose attempts {@code OutboxDispatcher} delivers within
 *       {@code DeliveryPermits}. {@code MessageSender} also bounds those of messages.
 *   <li>Operations. {@code OperationTable} finds a {@code MonitoredOperation}, which contains the
 *       application's code, and {@code Writes} applies its changes to the state.
 *   <li>What that code sees: {@code StateReader}, {@code StateTransaction}, and {@code
 *       ImportedState} for an import.
 *   <li>Timers and outbox entries. {@code ScheduledItems} adds namespaces to a {@code DueTable},
 *       which stores records with their {@code TimeIndex}, {@code TimerQueues} and {@code
 *       OutboxQueues}, and {@code Payloads} their large values. {@code DueRecords}, {@code
 *       OutboxRecords} and {@code Delays} are pure functions of those records.
 *   <li>Entries. {@code EntryTable} adds namespaces to the {@code EntryOverlay} of one run, by the
 *       prefixes of {@code StoredNames}. The package {@code format1} classifies what format 1
 *       stored without a prefix.
 * </ol>
 *
 * <p>{@code Messages} converts between the public types and the protocol's requests and responses.
 */
package io.orgledger.internal.execution;
