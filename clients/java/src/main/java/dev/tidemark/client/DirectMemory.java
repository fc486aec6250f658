package dev.tidemark.client;

import java.lang.management.ManagementFactory;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What one pool has taken of the JVM's direct memory. All pools of a process together leave some
 * for sockets. A budget counts only as far as it is used, since many are never filled.
 */
public final class DirectMemory implements AutoCloseable {
  /** Sockets are left this much, or as much as the pools have. */
  private static final long SPARE_BYTES = 32 << 20;

  private static final long LIMIT_BYTES = findLimit();
  private static long allBytes;

  private long ownBytes;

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

  /** What all pools may have. */
  static long usableBytes() {
    return LIMIT_BYTES - Math.min(LIMIT_BYTES / 2, SPARE_BYTES);
  }

  /** Throws a {@link Failure} that names the flag to set, unless such a budget fits by itself. */
  public static void check(long budgetBytes) {
    if (budgetBytes > usableBytes()) {
      throw new Failure(
          Failure.Kind.INVALID,
          "%s needs %d MiB of direct memory, and sockets need some more. The JVM allows %d MiB. Lower the setting, or start the JVM with -XX:MaxDirectMemorySize=%dm or more"
              .formatted(
                  ClientConfig.MEMORY_BYTES,
                  budgetBytes >> 20,
                  LIMIT_BYTES >> 20,
                  (budgetBytes + Math.min(budgetBytes, SPARE_BYTES) - 1 >>> 20) + 1));
    }
  }

  /** Returns false if the process's pools have too much for that. */
  public boolean tryTake(long bytes) {
    synchronized (DirectMemory.class) {
      if (allBytes + bytes > usableBytes()) {
        return false;
      }
      allBytes += bytes;
      ownBytes += bytes;
      return true;
    }
  }

  /** Undoes a {@link #tryTake}. */
  public void giveBack(long bytes) {
    synchronized (DirectMemory.class) {
      allBytes -= bytes;
      ownBytes -= bytes;
    }
  }

  @Override
  public void close() {
    synchronized (DirectMemory.class) {
      giveBack(ownBytes);
    }
  }
}
