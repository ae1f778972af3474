package io.orgledger.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportCheckpointTest {
  @Test
  void readsTotalsOfAnySize(@TempDir Path directory) throws IOException {
    String sums =
        IntStream.range(0, 260_000)
            .mapToObj("\"m%06d\":\"1.5\""::formatted)
            .collect(Collectors.joining(",", "{", "}"));
    String totals =
        "{\"exported_orgs\":7,\"total_usage\":%s,\"unbilled_usage\":%s,\"invoice_amounts\":{}}"
            .formatted(sums, sums);
    String text =
        "{'source':'s','byte_count':9,'totals':%s,'manifest':{'format':2,'line_count':7,'checksum_sum':'0000000000000001'}}";
    Path file =
        Files.writeString(
            directory.resolve("checkpoint"), text.replace('\'', '"').formatted(totals));

    ExportCheckpoint checkpoint = ExportCheckpoint.readFile(file);

    assertThat(checkpoint.byteCount()).isEqualTo(9);
    assertThat(checkpoint.totals().toJson().equals(totals)).isTrue();
  }
}
