package io.orgledger.emulator.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Reads one segment file, and tracks which objects have their current version in it. */
final class Segment implements Closeable {
  private final int id;
  private final FileChannel channel;
  private final Set<String> liveNames = ConcurrentHashMap.newKeySet();
  private final AtomicLong liveBytes = new AtomicLong();

  Segment(int id, Path path) throws IOException {
    this.id = id;
    channel = FileChannel.open(path);
  }

  int getId() {
    return id;
  }

  long getFileBytes() throws IOException {
    return channel.size();
  }

  long getLiveBytes() {
    return liveBytes.get();
  }

  List<String> listLiveNames() {
    return List.copyOf(liveNames);
  }

  void addLiveEntry(Entry entry) {
    liveNames.add(entry.name());
    liveBytes.addAndGet(entry.getRecordBytes());
  }

  void removeLiveEntry(Entry entry) {
    liveNames.remove(entry.name());
    liveBytes.addAndGet(-entry.getRecordBytes());
  }

  /** Returns a buffer that the caller releases. */
  ByteBuf readBytes(long position, int length) throws IOException {
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(length);
    try {
      while (buffer.writerIndex() < length) {
        int index = buffer.writerIndex();
        if (buffer.writeBytes(channel, position + index, length - index) < 0) {
          throw new EOFException("segment " + id + " ends before offset " + (position + length));
        }
      }
      return buffer;
    } catch (IOException e) {
      buffer.release();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
