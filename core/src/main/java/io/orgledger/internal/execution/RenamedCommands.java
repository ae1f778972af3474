package io.orgledger.internal.execution;

import io.orgledger.api.Command;
import io.orgledger.api.ErrorCodes;
import io.orgledger.api.RejectedException;
import io.orgledger.internal.base.Throwables;
import io.orgledger.internal.proto.Request;
import java.util.ArrayList;
import java.util.List;

/**
 * The commands with aliases. A request hash includes a name, so a write that was saved under
 * another name of its command looks like a conflict.
 */
final class RenamedCommands {
  private final List<Command<?, ?>> commands;
  private final InvocationInterceptor interceptor;

  RenamedCommands(List<Command<?, ?>> allCommands, InvocationInterceptor interceptor) {
    this.interceptor = interceptor;
    commands = allCommands.stream().filter(command -> !command.getAliases().isEmpty()).toList();
  }

  /** Returns the hashes of {@code request} under all names of its command, if it has several. */
  List<Long> listRequestHashes(Request request) {
    List<Long> hashes = new ArrayList<>();
    for (Command<?, ?> command : commands) {
      if (command.getVersion() == request.getOperationVersion()
          && (command.getName().equals(request.getOperation())
              || command.getAliases().contains(request.getOperation()))) {
        interceptor.checkNotQuarantined(request.getKey(), command.getAliases());
        hashes.addAll(
            interceptor.runFunction(
                request.getKey(), command.getName(), () -> computeHashes(command, request)));
      }
    }
    return hashes;
  }

  private static List<Long> computeHashes(Command<?, ?> command, Request request) {
    try {
      return command.computeRequestHashes(request.getInput().toByteArray());
    } catch (Throwable error) {
      // Errors too, since they would stop each next holder.
      throw new RejectedException(
          ErrorCodes.COMMAND_FAILED,
          "the request hash of " + command + " threw " + Throwables.toPrintable(error));
    }
  }
}
