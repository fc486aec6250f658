package dev.tidemark.client.transport;

import static dev.tidemark.client.Credentials.TLS_CA_FILE;
import static dev.tidemark.client.Credentials.TLS_CERTIFICATE_FILE;
import static dev.tidemark.client.Credentials.TLS_KEY_FILE;
import static dev.tidemark.client.Credentials.TLS_SERVER_NAME;

import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.handler.ssl.NotSslRecordException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Why a connection has ended, in words that say what to change. gRPC's own are like "General
 * OpenSslEngine problem".
 *
 * @param isMistake a setting is wrong, as opposed to a node that is down or cut off
 */
record Diagnosis(String why, boolean isMistake) {
  /** The alerts of TLS with which a server refuses a client's certificate, or the lack of one. */
  private static final Pattern CERTIFICATE_ALERT =
      Pattern.compile("(?i)alert\\W*_?(\\w*certificate\\w*|unknown_ca|decrypt_error)");

  private static final String NO_HTTP2 = "First received frame was not SETTINGS";

  /** How a record with an alert of TLS begins. */
  private static final String TLS_ALERT_BYTES = "bytes: 1503";

  static Diagnosis of(Status status) {
    var causes = Stream.iterate(status.getCause(), Objects::nonNull, Throwable::getCause).toList();
    var root = causes.isEmpty() ? null : causes.get(causes.size() - 1);
    var said = root == null ? status.getDescription() : root.getMessage();
    var text = Objects.requireNonNullElse(said, "it closed the stream");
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
    } else if (root instanceof NotSslRecordException) {
      return mistake("it does not use TLS, but %s is set", TLS_CA_FILE);
    } else if (text.startsWith(NO_HTTP2) && text.contains(TLS_ALERT_BYTES)) {
      return mistake("it uses TLS: set %s", TLS_CA_FILE);
    } else if (text.startsWith(NO_HTTP2) || text.startsWith("HTTP status code 405")) {
      return mistake("it is not a node's port: use the one of the node's --listen");
    } else if (text.startsWith("Network closed")) {
      return new Diagnosis("it closed the connection: it has stopped, or is not a node", false);
    }
    return new Diagnosis(text, false);
  }

  private static Diagnosis mistake(String format, Object... details) {
    return new Diagnosis(format.formatted(details), true);
  }
}
