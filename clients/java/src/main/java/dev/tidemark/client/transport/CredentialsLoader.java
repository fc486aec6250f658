package dev.tidemark.client.transport;

import static dev.tidemark.client.Credentials.TLS_CA_FILE;
import static dev.tidemark.client.Credentials.TLS_CERTIFICATE_FILE;
import static dev.tidemark.client.Credentials.TLS_KEY_FILE;
import static dev.tidemark.client.Credentials.TOKEN_FILE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.client.Credentials;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the files of {@link Credentials}, and keeps the latest contents that were valid. */
public final class CredentialsLoader {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialsLoader.class);
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final String TOKEN_PREFIX = "tidemark_";

  /** The start of a token from {@code tidemark token add}, which has 64 digits. */
  private static final Pattern CUT_TOKEN = Pattern.compile(TOKEN_PREFIX + "[0-9a-f]{0,63}");

  /** Each may be null. */
  record Contents(
      byte[] authority, String serverName, byte[] certificate, byte[] key, String token) {
    ChannelCredentials channel() throws IOException {
      if (authority == null) {
        return InsecureChannelCredentials.create();
      }
      var tls =
          TlsChannelCredentials.newBuilder().trustManager(new ByteArrayInputStream(authority));
      if (certificate != null) {
        tls.keyManager(new ByteArrayInputStream(certificate), new ByteArrayInputStream(key));
      }
      return tls.build();
    }

    Metadata headers() {
      var headers = new Metadata();
      if (token != null) {
        headers.put(AUTHORIZATION, "Bearer " + token);
      }
      return headers;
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
    var authority = read(TLS_CA_FILE, files.authority(), pem -> Pem.encode(Pem.certificates(pem)));
    var chain = read(TLS_CERTIFICATE_FILE, files.certificate(), Pem::certificates);
    // A certificate and its key are seldom replaced in the same instant, so they may not match.
    var key = read(TLS_KEY_FILE, files.key(), pem -> Pem.encode(Pem.key(pem, chain.get(0))));
    var token = read(TOKEN_FILE, files.token(), CredentialsLoader::token);
    var certificate = chain == null ? null : Pem.encode(chain);
    return new Contents(authority, files.serverName(), certificate, key, token);
  }

  private interface Parser<T> {
    T parse(String text) throws GeneralSecurityException;
  }

  /** Null if there is no {@code file}. */
  private static <T> T read(String setting, Path file, Parser<T> parser) throws IOException {
    if (file == null) {
      return null;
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
