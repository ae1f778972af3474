package io.orgledger.api;

import java.util.ArrayList;
import java.util.List;

/** The commands, queries, outboxes and messages that a replica can run. Immutable. */
public final class Application {
  private final List<Command<?, ?>> commands;
  private final List<Query<?, ?>> queries;
  private final List<OutboxBinding<?, ?>> outboxes;
  private final List<MessageBinding<?>> messages;

  /**
   * An outbox with its handler.
   *
   * @param outbox the definition
   * @param handler performs its effect
   * @param <M> the message type
   * @param <A> the answer type
   */
  public record OutboxBinding<M, A>(Outbox<M, A> outbox, Outbox.Handler<M, A> handler) {}

  /**
   * The command of a message with its completion.
   *
   * @param command runs on the receiver
   * @param completion runs on the sender
   * @param <I> the input type
   */
  public record MessageBinding<I>(Command<I, ?> command, MessageCompletion<I> completion) {}

  private Application(Builder builder) {
    commands = List.copyOf(builder.commands);
    queries = List.copyOf(builder.queries);
    outboxes = List.copyOf(builder.outboxes);
    messages = List.copyOf(builder.messages);
  }

  /** Returns an empty builder. */
  public static Builder newBuilder() {
    return new Builder();
  }

  /** Returns the commands, in the order of registration. */
  public List<Command<?, ?>> getCommands() {
    return commands;
  }

  /** Returns the queries, in the order of registration. */
  public List<Query<?, ?>> getQueries() {
    return queries;
  }

  /** Returns the outboxes, in the order of registration. */
  public List<OutboxBinding<?, ?>> getOutboxes() {
    return outboxes;
  }

  /** Returns the messages, in the order of registration. */
  public List<MessageBinding<?>> getMessages() {
    return messages;
  }

  /**
   * Collects definitions. Each method throws {@link IllegalArgumentException} if the name is
   * reserved, or if the same name and version is already registered. Not thread-safe.
   */
  public static final class Builder {
    private static final String MESSAGE_OUTBOX_NAME = "orgledger.messages";

    private final List<Command<?, ?>> commands = new ArrayList<>();
    private final List<Query<?, ?>> queries = new ArrayList<>();
    private final List<OutboxBinding<?, ?>> outboxes = new ArrayList<>();

    private final List<MessageBinding<?>> messages = new ArrayList<>();

    private Builder() {}

    /** Registers a command, for requests and timers. Several versions may share a name. */
    public Builder addCommand(Command<?, ?> command) {
      checkUnregistered(commands, command);
      for (Command<?, ?> other : commands) {
        checkAliases(command, other);
        checkHashCodes(command, other);
        checkHashCodes(other, command);
      }
      commands.add(command);
      return this;
    }

    /** Registers a query. Several versions may share a name. */
    public Builder addQuery(Query<?, ?> query) {
      checkUnregistered(queries, query);
      queries.add(query);
      return this;
    }

    /**
     * Registers an outbox with the handler that performs its effect. Several versions may share a
     * name.
     */
    public <M, A> Builder addOutbox(Outbox<M, A> outbox, Outbox.Handler<M, A> handler) {
      return addBinding(new OutboxBinding<>(outbox, handler));
    }

    /**
     * Registers a command for {@link Transaction#send}, but not for requests. Several versions may
     * share a name. From then on, exports treat the cluster as one with an {@linkplain
     * Outbox#withExternalReceiver internal outbox}.
     */
    public <I> Builder addMessage(Command<I, ?> command, MessageCompletion<I> completion) {
      return addMessageBinding(new MessageBinding<>(command, completion));
    }

    /** Registers everything in {@code application}. */
    public Builder addAll(Application application) {
      application.commands.forEach(this::addCommand);
      application.queries.forEach(this::addQuery);
      application.outboxes.forEach(this::addBinding);
      application.messages.forEach(this::addMessageBinding);
      return this;
    }

    /** Returns the definitions registered so far. */
    public Application build() {
      return new Application(this);
    }

    private Builder addMessageBinding(MessageBinding<?> binding) {
      checkUnregistered(messages.stream().map(MessageBinding::command).toList(), binding.command());
      messages.add(binding);
      return this;
    }

    private Builder addBinding(OutboxBinding<?, ?> binding) {
      String name = binding.outbox().name();
      if (name.equals(MESSAGE_OUTBOX_NAME)) {
        throw new IllegalArgumentException("name " + name + " is reserved");
      }
      int version = binding.outbox().version();
      for (OutboxBinding<?, ?> other : outboxes) {
        if (other.outbox().name().equals(name) && other.outbox().version() == version) {
          throw new IllegalArgumentException(
              "outbox " + name + " version " + version + " is already registered");
        }
      }
      outboxes.add(binding);
      return this;
    }

    /** Two commands may share an alias only if one of them is the other under a later name. */
    private static void checkAliases(Command<?, ?> command, Command<?, ?> other) {
      if (command.getVersion() != other.getVersion()
          || command.getAliases().contains(other.getName())
          || other.getAliases().contains(command.getName())) {
        return;
      }
      for (String alias : command.getAliases()) {
        if (other.getAliases().contains(alias)) {
          throw new IllegalArgumentException(
              "alias " + alias + " of " + command + " already belongs to " + other);
        }
      }
    }

    /** A request hash has only the hash code of a name, and stored hashes cannot change. */
    private static void checkHashCodes(Command<?, ?> first, Command<?, ?> second) {
      String hashedName = first.getHashedName();
      for (String name : second.listNames()) {
        if (name.hashCode() == hashedName.hashCode() && !first.listNames().contains(name)) {
          throw new IllegalArgumentException(
              "command names %s and %s have the same hashCode, so their requests would be duplicates; give both commands another first alias"
                  .formatted(hashedName, name));
        }
      }
    }

    private static void checkUnregistered(
        List<? extends Operation<?, ?>> registered, Operation<?, ?> operation) {
      if (operation.isReserved()) {
        throw new IllegalArgumentException("name " + operation.getName() + " is reserved");
      }
      for (Operation<?, ?> other : registered) {
        if (other.getName().equals(operation.getName())
            && other.getVersion() == operation.getVersion()) {
          throw new IllegalArgumentException(operation + " is already registered");
        }
      }
    }
  }
}
