package dev.tidemark.client;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The files with which a worker checks nodes, and proves itself to them. Each may be null. They are
 * read again for every connection, so they can be replaced while the worker runs.
 *
 * @param authority the PEM certificates that nodes' certificates lead to. Without it there is no
 *     TLS.
 * @param serverName the name in nodes' certificates, if it is not the host of their addresses
 * @param certificate the worker's own PEM chain, for nodes that ask for one
 * @param key its PEM key, in PKCS #8
 * @param token a file that holds a token
 */
public record Credentials(
    Path authority, String serverName, Path certificate, Path key, Path token) {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  ChannelCredentials channel() throws IOException {
    if (authority == null) {
      return InsecureChannelCredentials.create();
    }
    var tls = TlsChannelCredentials.newBuilder().trustManager(authority.toFile());
    if (certificate != null) {
      tls.keyManager(certificate.toFile(), key.toFile());
    }
    return tls.build();
  }

  Metadata headers() throws IOException {
    var headers = new Metadata();
    if (token != null) {
      headers.put(AUTHORIZATION, "Bearer " + Files.readString(token).strip());
    }
    return headers;
  }
}
