package dev.tidemark.client.transport;

import static dev.tidemark.client.Credentials.TLS_CA_FILE;
import static dev.tidemark.client.Credentials.TLS_CERTIFICATE_FILE;
import static dev.tidemark.client.Credentials.TLS_KEY_FILE;
import static dev.tidemark.client.Credentials.TLS_SERVER_NAME;

import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Why a connection has ended, in words that say what to change.
 *
 * @param isMistake a setting is wrong, as opposed to a node that is down or cut off
 */
record Diagnosis(String why, boolean isMistake) {
  /** The alerts of TLS with which a server refuses a client's certificate, or the lack of one. */
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile("(?i)alert\\W*_?(\\w*certificate\\w*|unknown_ca|decrypt_error)");

  /** How a record with an alert of TLS begins. */
  private static final int TLS_ALERT = 0x15;

  /** What a node of release 0.1.0 says of a packed read. */
  private static final String NO_PACKED_READS = "unexpected frame of kind 4";

  /** The node has sent its last frame. */
  static final class ClosedByNode extends IOException {
    private static final long serialVersionUID = 1;
    private static final int UNAUTHENTICATED = 16;

    private final int code;

    ClosedByNode(int code, String why) {
      super(why);
      this.code = code;
    }

    boolean isUnauthenticated() {
      return code == UNAUTHENTICATED;
    }
  }

  static Diagnosis of(Throwable thrown) {
    var causes = Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).toList();
    var root = causes.get(causes.size() - 1);
    var text =
        root instanceof IOException || root != thrown ? "" + root.getMessage() : root.toString();
    var alert = CERTIFICATE_ALERT.matcher(text);
    if (root instanceof UnknownHostException) {
      return new Diagnosis("its host is unknown (" + text + ")", !text.contains("Temporary"));
    } else if (causes.stream().anyMatch(CertificateException.class::isInstance)) {
      return mistake(
          "its certificate is not trusted (%s): check %s and %s",
          text, TLS_CA_FILE, TLS_SERVER_NAME);
    } else if (alert.find()) {
      return mistake(
          "it needs a client certificate that it trusts (%s): check %s and %s",
          alert.group(1), TLS_CERTIFICATE_FILE, TLS_KEY_FILE);
    } else if (text.contains("unrecognized SSL message")) {
      return mistake("it does not use TLS, but %s is set", TLS_CA_FILE);
    } else if (root instanceof FrameSocket.UnknownKind kind && kind.number == TLS_ALERT) {
      return mistake("it uses TLS: set %s", TLS_CA_FILE);
    } else if (root instanceof FrameSocket.UnknownKind) {
      return mistake("it is not a node's port: use the one of the node's --listen");
    } else if (text.contains(NO_PACKED_READS)) {
      return mistake("it is older than this client: upgrade the nodes first");
    } else if (root instanceof EOFException) {
      return new Diagnosis("it closed the connection: it has stopped, or is not a node", false);
    } else if (root instanceof SocketTimeoutException) {
      return new Diagnosis("it has been silent for too long", false);
    }
    return new Diagnosis(text, false);
  }

  private static Diagnosis mistake(String format, Object... details) {
    return new Diagnosis(format.formatted(details), true);
  }
}
