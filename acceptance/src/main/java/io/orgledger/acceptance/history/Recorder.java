package io.orgledger.acceptance.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** Appends calls to a gzipped JSON Lines file. Thread-safe. */
public final class Recorder implements AutoCloseable {
  private final long originMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
  private final Writer writer;
  private volatile Phase phase = Phase.LOAD;

  public Recorder(Path file) throws IOException {
    writer =
        new BufferedWriter(
            new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8));
  }

  public long getTimeMicros() {
    return originMicros + System.nanoTime() / 1000;
  }

  public Phase getPhase() {
    return phase;
  }

  public void setPhase(Phase newPhase) {
    phase = newPhase;
  }

  /** Records a call that ends now and has no replica. */
  public Call recordCall(Request request, long startMicros, int status, JsonNode response) {
    return recordCall(
        new Call(request, phase, "", startMicros, getTimeMicros(), status, false, response));
  }

  public Call recordCall(Call call) {
    try {
      String line = History.MAPPER.writeValueAsString(call) + "\n";
      synchronized (writer) {
        writer.write(line);
      }
      return call;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (writer) {
      writer.close();
    }
  }
}
