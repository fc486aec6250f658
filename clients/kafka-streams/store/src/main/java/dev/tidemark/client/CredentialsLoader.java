package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the files of {@link Credentials}, and keeps the latest contents that were valid. */
final class CredentialsLoader {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialsLoader.class);
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private static final String TOKEN_PREFIX = "tidemark_";

  /** The start of a token from {@code tidemark token add}, which has 64 digits. */
  private static final Pattern CUT_TOKEN = Pattern.compile(TOKEN_PREFIX + "[0-9a-f]{0,63}");

  private static final Pattern PEM_KEY = Pattern.compile("PRIVATE KEY-----([^-]+)-----END");

  /** A whole block of a PEM file that is not a certificate, such as the certificate's key. */
  private static final Pattern OTHER_PEM_BLOCK =
      Pattern.compile("-----BEGIN (?!CERTIFICATE-)([^-]+)-----[^-]*-----END \\1-----\\s*");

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

  CredentialsLoader(Credentials files) {
    this.files = files;
  }

  /**
   * With nothing to fall back on, it gives invalid contents too. The connection says what fails.
   */
  synchronized Contents load() throws IOException {
    try {
      var contents = read();
      check(contents);
      lastValid = contents;
      hasWarned = false;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      if (lastValid == null) {
        return read();
      }
      if (!hasWarned) {
        LOG.warn("Reload failed; keeping the previous credentials: {}", e.toString());
      }
      hasWarned = true;
    }
    return lastValid;
  }

  private Contents read() throws IOException {
    var token = files.token() == null ? null : Files.readString(files.token()).strip();
    return new Contents(
        read(files.authority()),
        files.serverName(),
        read(files.certificate()),
        read(files.key()),
        token);
  }

  private static byte[] read(Path file) throws IOException {
    return file == null ? null : Files.readAllBytes(file);
  }

  private void check(Contents contents) throws GeneralSecurityException {
    var token = contents.token;
    if (token != null
        && (TOKEN_PREFIX.startsWith(token)
            || CUT_TOKEN.matcher(token).matches()
            || !token.matches("\\p{Graph}+"))) {
      throw new GeneralSecurityException(files.token() + " has no whole token");
    }
    if (contents.authority != null) {
      firstKey(contents.authority);
    }
    // A certificate and its key are seldom replaced in the same instant.
    if (contents.certificate != null && !isPair(firstKey(contents.certificate), contents.key)) {
      throw new GeneralSecurityException(files.key() + " is not the key of " + files.certificate());
    }
  }

  /** Of a chain of certificates, all of which must be whole. */
  private static PublicKey firstKey(byte[] pem) throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var chain = OTHER_PEM_BLOCK.matcher(new String(pem, ISO_8859_1)).replaceAll("");
    return factory
        .generateCertificates(new ByteArrayInputStream(chain.getBytes(ISO_8859_1)))
        .stream()
        .findFirst()
        .orElseThrow(() -> new GeneralSecurityException("a file has no certificate"))
        .getPublicKey();
  }

  private static boolean isPair(PublicKey key, byte[] pem) throws GeneralSecurityException {
    var found = PEM_KEY.matcher(new String(pem, US_ASCII));
    if (!found.find()) {
      return false;
    }
    var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(found.group(1)));
    var signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "RSA" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(KeyFactory.getInstance(key.getAlgorithm()).generatePrivate(encoded));
    var signed = signature.sign();
    signature.initVerify(key);
    return signature.verify(signed);
  }
}
