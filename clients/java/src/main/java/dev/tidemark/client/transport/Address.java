package dev.tidemark.client.transport;

import java.util.regex.Pattern;

/** Where a node listens. An IPv6 {@code host} keeps its brackets. */
record Address(String host, int port) {
  /** Docker makes names with underscores. */
  private static final Pattern FORM =
      Pattern.compile("([\\p{L}\\w.-]+|\\[[\\w:.%-]+\\]):(\\d{1,5})");

  /** Throws {@link IllegalArgumentException} unless it is {@code host:port}. */
  static Address parse(String text) {
    var parts = FORM.matcher(text);
    int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
    if (port < 1 || port > 0xffff) {
      throw new IllegalArgumentException("\"" + text + "\" is not host:port");
    }
    return new Address(parts.group(1), port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
