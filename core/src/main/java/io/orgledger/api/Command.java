package io.orgledger.api;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An atomic write to one key: a function over a {@link Transaction}.
 *
 * <pre>{@code
 * static final Command<Long, Long> CHARGE =
 *     Command.of("charge", 1, Codec.LONG, Codec.LONG,
 *         (transaction, cents) -> transaction.add("balance", -cents));
 * }</pre>
 *
 * <p>The function runs on the holder's protocol thread, so it must be fast and must not block. It
 * may run several times for one request, because it is aborted when it reads a page that is not in
 * memory, so it must have no effect outside the transaction. If it throws, no entry changes. A
 * {@link RejectedException} is saved under the request id, and after any other exception the id
 * stays unused.
 *
 * <p>The encoded result is stored with the request id and returned to duplicates, so every version
 * of a command must be able to decode the results of earlier versions.
 *
 * @param <I> the input type
 * @param <R> the result type
 */
public final class Command<I, R> extends Operation<I, R> {
  private final BiFunction<Transaction, I, R> function;
  private final @Nullable ToLongFunction<I> requestHasher;
  private final boolean adminOnly;
  private final List<String> aliases;
  private final boolean catchUpLimited;
  private final boolean irreversible;
  private final @Nullable Namespace namespace;

  private Command(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<Transaction, I, R> function,
      @Nullable ToLongFunction<I> requestHasher,
      boolean adminOnly,
      List<String> aliases,
      boolean catchUpLimited,
      boolean irreversible,
      @Nullable Namespace namespace) {
    super(name, version, inputCodec, resultCodec);
    this.function = function;
    this.requestHasher = requestHasher;
    this.adminOnly = adminOnly;
    this.aliases = aliases;
    this.catchUpLimited = catchUpLimited;
    this.irreversible = irreversible;
    this.namespace = namespace;
  }

  /**
   * Defines a command.
   *
   * @throws IllegalArgumentException if {@code name} is malformed or {@code version} is below 1
   */
  public static <I, R> Command<I, R> of(
      String name,
      int version,
      Codec<I> inputCodec,
      Codec<R> resultCodec,
      BiFunction<Transaction, I, R> function) {
    return new Command<>(
        name,
        version,
        inputCodec,
        resultCodec,
        function,
        null,
        false,
        List.of(),
        false,
        false,
        null);
  }

  /**
   * Returns a copy whose requests are identified by the command name and {@code hasher}, instead of
   * the command name and the encoded input. Use it so that a retry encoded by another version is a
   * duplicate and not a conflict. {@code hasher} runs on the submitting thread, and with aliases
   * also on the holder's protocol thread. It must return the same value in every process.
   */
  public Command<I, R> withRequestHash(ToLongFunction<I> hasher) {
    return copyWith(hasher, adminOnly, aliases, catchUpLimited, irreversible);
  }

  /**
   * Returns a copy that a remote client can submit only with the admin token. Code that holds a
   * {@link Replica} can submit it, and timers can run it.
   */
  public Command<I, R> asAdminOnly() {
    return copyWith(requestHasher, true, aliases, catchUpLimited, irreversible);
  }

  /**
   * Returns a copy whose timers each fire at most ten times a second, while the key's later timers
   * wait. Use it for a recurring timer, so that a clock that is briefly ahead fires few runs early.
   * A timer that is due by the store's clock too is not limited.
   */
  public Command<I, R> withCatchUpLimit() {
    return copyWith(requestHasher, adminOnly, aliases, true, irreversible);
  }

  /**
   * Returns a copy whose retries are duplicates also after a {@linkplain Transaction#applyRestore
   * restore} to an earlier version. Use it if the restoring command keeps this command's effect.
   */
  public Command<I, R> asIrreversible() {
    return copyWith(requestHasher, adminOnly, aliases, catchUpLimited, true);
  }

  /**
   * Returns a copy that also has {@code formerName}, to rename a command. It runs the requests and
   * timers of that name and of this version, unless a command is registered under that name. A
   * retry under any of the names is a duplicate.
   *
   * <p>Add the oldest name first, and keep it: new requests are identified by it, so that a release
   * from before the rename recognizes them.
   *
   * @throws IllegalArgumentException if {@code formerName} is malformed or reserved, or the command
   *     already has it
   */
  public Command<I, R> withAlias(String formerName) {
    if (isReservedName(checkName(formerName))) {
      throw new IllegalArgumentException("alias " + formerName + " is reserved");
    }
    if (formerName.equals(getName()) || aliases.contains(formerName)) {
      throw new IllegalArgumentException(this + " already has the name " + formerName);
    }
    return copyWith(
        requestHasher,
        adminOnly,
        Stream.concat(aliases.stream(), Stream.of(formerName)).toList(),
        catchUpLimited,
        irreversible);
  }

  private Command<I, R> copyWith(
      @Nullable ToLongFunction<I> hasher,
      boolean newAdminOnly,
      List<String> newAliases,
      boolean newCatchUpLimited,
      boolean newIrreversible) {
    return new Command<>(
        getName(),
        getVersion(),
        getInputCodec(),
        getResultCodec(),
        function,
        hasher,
        newAdminOnly,
        newAliases,
        newCatchUpLimited,
        newIrreversible,
        namespace);
  }

  /**
   * Returns a copy that {@linkplain StateView#callInNamespace runs in} {@code newNamespace}, as a
   * library's commands do. A replica without any command of a namespace that its cluster uses does
   * not start.
   */
  public Command<I, R> inNamespace(Namespace newNamespace) {
    return new Command<>(
        getName(),
        getVersion(),
        getInputCodec(),
        getResultCodec(),
        (transaction, input) ->
            transaction.callInNamespace(newNamespace, () -> function.apply(transaction, input)),
        requestHasher,
        adminOnly,
        aliases,
        catchUpLimited,
        irreversible,
        newNamespace);
  }

  /** Returns the argument of {@link #inNamespace}, or null for a command of the application. */
  public @Nullable Namespace getNamespace() {
    return namespace;
  }

  /** Returns whether remote clients need the admin token. */
  public boolean isAdminOnly() {
    return adminOnly;
  }

  /** Returns whether this is a result of {@link #withCatchUpLimit}. */
  public boolean hasCatchUpLimit() {
    return catchUpLimited;
  }

  /** Returns whether this is a result of {@link #asIrreversible}. */
  public boolean isIrreversible() {
    return irreversible;
  }

  /**
   * Runs the function. One command may call this to include another in its transaction. If it
   * throws, it has changed nothing.
   */
  public R execute(Transaction transaction, I input) {
    return transaction.callAtomically(() -> function.apply(transaction, input));
  }

  /** Returns the former names, oldest first. */
  public List<String> getAliases() {
    return aliases;
  }

  /** Returns the request hashes that {@code encodedInput} has under the name and each alias. */
  public List<Long> computeRequestHashes(byte[] encodedInput) {
    long contentHash =
        requestHasher == null
            ? Hashing.xxh3_64().hashBytesToLong(encodedInput)
            : requestHasher.applyAsLong(getInputCodec().decode(encodedInput));
    return listNames().stream().map(name -> combineHash(name, contentHash)).toList();
  }

  List<String> listNames() {
    return Stream.concat(Stream.of(getName()), aliases.stream()).toList();
  }

  /** Returns the name that identifies a new request. */
  String getHashedName() {
    return aliases.isEmpty() ? getName() : aliases.get(0);
  }

  /** Returns the hash with which a new request is saved. */
  long computeRequestHash(I input, byte[] encodedInput) {
    return combineHash(
        getHashedName(),
        requestHasher == null
            ? Hashing.xxh3_64().hashBytesToLong(encodedInput)
            : requestHasher.applyAsLong(input));
  }

  /** The version is left out, so that a retry through a newer release can still be a duplicate. */
  private static long combineHash(String name, long contentHash) {
    long hash = Hashing.xxh3_64().hashLongLongToLong(name.hashCode(), contentHash);
    return hash == SavedRequest.ANY_HASH ? 1 : hash;
  }
}
