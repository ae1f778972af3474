package io.orgledger.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orgledger.internal.execution.Messages;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An application that refills an array after it has passed it to the library. */
class ReusedArrayTest {
  private static final Command<byte[], Long> ADD_BYTE =
      Command.of(
          "add_byte",
          1,
          Codec.BYTES,
          Codec.LONG,
          (transaction, bytes) -> transaction.add("sum", bytes[0]));

  private final InMemoryCluster cluster = new InMemoryCluster();
  private final Replica replica = cluster.addReplica(builder -> builder.addCommand(ADD_BYTE));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void writeKeepsItsInput() {
    List<Write<Long>> writes = new ArrayList<>();
    for (byte[] buffer = {1}; buffer[0] <= 3; buffer[0]++) {
      writes.add(Write.of("acme", RequestId.random(), ADD_BYTE, buffer));
    }

    writes.forEach(write -> replica.submit(write, Counters.TIMEOUT).join().requireValue());

    assertThat(Counters.readStoredSum(cluster, "acme")).isEqualTo(1 + 2 + 3);
  }

  @Test
  void importedRequestKeepsItsResult() {
    Write<Long> write = Write.of("acme", RequestId.of("id"), ADD_BYTE, new byte[] {1});
    byte[] buffer = Codec.LONG.encode(1L);
    cluster
        .getStoreWriter()
        .importKey(
            "acme",
            content -> {
              content.restoreRequest(
                  new SavedRequest(write.requestId(), write.requestHash(), 1, buffer));
              buffer[0]++;
            })
        .join();

    assertThat(replica.submit(write, Counters.TIMEOUT).join().requireValue()).isEqualTo(1);
  }

  @Test
  void queryKeepsItsInput() {
    byte[] buffer = {1};
    var echo = Query.of("echo", 1, Codec.BYTES, Codec.BYTES, (view, bytes) -> bytes);
    var request = Messages.encodeQuery("acme", echo, buffer);

    buffer[0] = 2;

    assertThat(request.getInput().toByteArray()).containsExactly(1);
  }
}
