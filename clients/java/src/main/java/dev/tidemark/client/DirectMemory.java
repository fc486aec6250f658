package dev.tidemark.client;

import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * A reservation within the JVM's limit on direct memory. All of a process's are counted together,
 * so that a job which does not fit stops at its start, and not when its cache is full.
 */
public final class DirectMemory implements AutoCloseable {
  /** For sockets that reserve nothing. They are left this much, or as much as is reserved. */
  private static final long SPARE_BYTES = 32 << 20;

  private static final long LIMIT_BYTES = findLimit();
  private static long allBytes;

  private long ownBytes;

  /** Throws as {@link #check} does. */
  public DirectMemory(long bytes) {
    add(bytes);
  }

  /** From the JVM's arguments, since only HotSpot with the module jdk.management tells it. */
  private static long findLimit() {
    var flag = Pattern.compile("(?i)(?:-XX:)?MaxDirectMemorySize=(0x)?(\\p{XDigit}+)([kmgt]?)");
    long setBytes = 0;
    for (var argument : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
      var size = flag.matcher(argument);
      if (size.matches()) {
        int shift = 10 * " kmgt".indexOf(size.group(3).toLowerCase(Locale.ROOT));
        setBytes = Long.parseLong(size.group(2), size.group(1) == null ? 10 : 16) << shift;
      }
    }
    return setBytes > 0 ? setBytes : Runtime.getRuntime().maxMemory();
  }

  /** How much more can be reserved. */
  public static synchronized long freeBytes() {
    return LIMIT_BYTES - Math.min(LIMIT_BYTES / 2, SPARE_BYTES) - allBytes;
  }

  /** Throws a {@link Failure} that names the flag to set, unless so much more can be reserved. */
  public static synchronized void check(long bytes) {
    if (bytes > freeBytes()) {
      long neededBytes = allBytes + bytes;
      throw new Failure(
          Failure.Kind.INVALID,
          "%s and sockets need %d MiB of direct memory and some to spare. The JVM allows %d MiB, of which Tidemark uses %d MiB already. Lower the setting, or start the JVM with -XX:MaxDirectMemorySize=%dm or more"
              .formatted(
                  ClientConfig.MEMORY_BYTES,
                  bytes >> 20,
                  LIMIT_BYTES >> 20,
                  allBytes >> 20,
                  (neededBytes + Math.min(neededBytes, SPARE_BYTES) - 1 >>> 20) + 1));
    }
  }

  /** Reserves more, or throws as {@link #check} does. */
  public void add(long bytes) {
    synchronized (DirectMemory.class) {
      check(bytes);
      allBytes += bytes;
      ownBytes += bytes;
    }
  }

  @Override
  public void close() {
    synchronized (DirectMemory.class) {
      allBytes -= ownBytes;
      ownBytes = 0;
    }
  }
}
