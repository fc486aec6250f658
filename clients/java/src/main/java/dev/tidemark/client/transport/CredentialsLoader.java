package dev.tidemark.client.transport;

import static dev.tidemark.client.Credentials.TLS_CA_FILE;
import static dev.tidemark.client.Credentials.TLS_CERTIFICATE_FILE;
import static dev.tidemark.client.Credentials.TLS_KEY_FILE;
import static dev.tidemark.client.Credentials.TOKEN_FILE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.client.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the files of {@link Credentials}, and keeps the latest contents that were valid. */
public final class CredentialsLoader {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialsLoader.class);
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final String TOKEN_PREFIX = "tidemark_";

  /** What people give in place of a path, and no error may quote. */
  private static final Pattern SECRET =
      Pattern.compile("-----BEGIN|[\\p{Alnum}+]{32}|^[\\w+-][\\w+/=-]{19,}$");

  /** The start of a token from {@code tidemark token add}, which has 64 digits. */
  private static final Pattern CUT_TOKEN = Pattern.compile(TOKEN_PREFIX + "[0-9a-f]{0,63}");

  /** Each may be null. */
  record Contents(SSLContext tls, String serverName, String token) {
    /** Adds TLS to a socket that is connected to {@code address}, if that is configured. */
    Socket secure(Socket plain, Address address) throws IOException {
      if (tls == null) {
        return plain;
      }
      // A name may have a port, which no certificate has.
      var name =
          serverName == null
              ? address.host()
              : serverName.replaceFirst("^([^:]+|\\[.*]):\\d+$", "$1");
      var socket =
          (SSLSocket) tls.getSocketFactory().createSocket(plain, name, address.port(), true);
      var parameters = socket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      socket.setSSLParameters(parameters);
      socket.startHandshake();
      return socket;
    }

    byte[] hello() {
      return (token == null ? "" : "Bearer " + token).getBytes(UTF_8);
    }
  }

  private final Credentials files;

  /** Null until the files have been valid. */
  private Contents lastValid;

  private boolean hasWarned;

  public CredentialsLoader(Credentials files) {
    this.files = files;
  }

  /** See {@link Credentials#needsLoopback}. */
  boolean needsLoopback() {
    return files.needsLoopback();
  }

  /** Throws only if the files have never been valid. The error names the setting. */
  synchronized Contents load() throws IOException {
    try {
      lastValid = read();
      hasWarned = false;
    } catch (IOException e) {
      if (lastValid == null) {
        throw e;
      }
      if (!hasWarned) {
        LOG.warn("Reload failed; keeping the previous credentials: {}", e.getMessage());
      }
      hasWarned = true;
    }
    return lastValid;
  }

  private Contents read() throws IOException {
    var authority = read(TLS_CA_FILE, files.authority(), Pem::certificates);
    var chain = read(TLS_CERTIFICATE_FILE, files.certificate(), Pem::certificates);
    // A certificate and its key are seldom replaced in the same instant, so they may not match.
    var key = read(TLS_KEY_FILE, files.key(), pem -> Pem.key(pem, chain.get(0)));
    var token = read(TOKEN_FILE, files.token(), CredentialsLoader::token);
    try {
      return new Contents(
          authority == null ? null : tls(authority, chain, key), files.serverName(), token);
    } catch (GeneralSecurityException e) {
      throw new IOException(TLS_CERTIFICATE_FILE + " cannot be used: " + e.getMessage(), e);
    }
  }

  /** {@code chain} and {@code key} may be null. */
  private static SSLContext tls(
      List<Certificate> authority, List<Certificate> chain, PrivateKey key)
      throws GeneralSecurityException, IOException {
    // Two stores, or the client's own certificate would be trusted too.
    var trusted = emptyStore();
    for (var certificate : authority) {
      trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    var own = emptyStore();
    if (key != null) {
      own.setKeyEntry("client", key, new char[0], chain.toArray(Certificate[]::new));
    }
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(own, new char[0]);
    var context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    var store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }

  private interface Parser<T> {
    T parse(String text) throws GeneralSecurityException;
  }

  /** Null if there is no {@code file}. */
  private static <T> T read(String setting, Path file, Parser<T> parser) throws IOException {
    if (file == null) {
      return null;
    }
    if (SECRET.matcher(file.toString()).find() && !Files.exists(file)) {
      throw new IOException(setting + " looks like a token or a key: give the path of its file");
    }
    String why;
    try {
      return parser.parse(new String(Files.readAllBytes(file), UTF_8));
    } catch (IOException e) {
      why = "the file cannot be read: " + e;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      why = e.getMessage();
    }
    throw new IOException(setting + " is " + file + ", but " + why);
  }

  private static String token(String text) throws GeneralSecurityException {
    var token = text.replace(BYTE_ORDER_MARK, "").strip();
    if (TOKEN_PREFIX.startsWith(token) || CUT_TOKEN.matcher(token).matches()) {
      throw new GeneralSecurityException("it has no whole token");
    }
    if (!token.matches("\\p{Graph}+")) {
      throw new GeneralSecurityException("it must hold one token and nothing else, in UTF-8");
    }
    return token;
  }
}
