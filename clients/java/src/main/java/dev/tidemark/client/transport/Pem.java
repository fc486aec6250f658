package dev.tidemark.client.transport;

import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** Certificates and keys in PEM files. Text around their blocks is ignored, as nodes ignore it. */
final class Pem {
  private static final Pattern CERTIFICATE = block("CERTIFICATE");
  private static final Pattern KEY = block("(?:RSA |EC )?PRIVATE KEY");
  private static final byte SEQUENCE = 0x30;
  private static final byte OCTET_STRING = 0x04;
  private static final byte[] VERSION_0 = {0x02, 1, 0};

  private Pem() {}

  /** The second group is null if the block is cut short. */
  private static Pattern block(String label) {
    return Pattern.compile("-----BEGIN (" + label + ")-----(?:([^-]*)-----END \\1-----)?");
  }

  /** There is at least one, and all are whole. */
  static List<Certificate> certificates(String pem) throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var chain = new ArrayList<Certificate>();
    for (var found = CERTIFICATE.matcher(pem); found.find(); ) {
      chain.add(factory.generateCertificate(new ByteArrayInputStream(decode(found.group(2)))));
    }
    if (chain.isEmpty()) {
      throw new GeneralSecurityException("it has no PEM certificate in UTF-8");
    }
    return chain;
  }

  /** The key of {@code certificate}, from PKCS #8, PKCS #1 or SEC 1. */
  static PrivateKey key(String pem, Certificate certificate) throws GeneralSecurityException {
    if (pem.contains("BEGIN ENCRYPTED PRIVATE KEY") || pem.contains("Proc-Type: 4,ENCRYPTED")) {
      throw new GeneralSecurityException("the key has a password: remove it with `openssl pkey`");
    }
    var found = KEY.matcher(pem);
    if (!found.find()) {
      throw new GeneralSecurityException("it has no PEM private key in UTF-8");
    }
    var publicKey = certificate.getPublicKey();
    var algorithm =
        switch (publicKey.getAlgorithm()) {
          case "RSA" -> "SHA256withRSA";
          case "EC" -> "SHA256withECDSA";
          default -> throw new GeneralSecurityException("only RSA and EC keys are supported");
        };
    var der = decode(found.group(2));
    var encoded = found.group(1).equals("PRIVATE KEY") ? der : toPkcs8(der, publicKey);
    try {
      var factory = KeyFactory.getInstance(publicKey.getAlgorithm());
      var key = factory.generatePrivate(new PKCS8EncodedKeySpec(encoded));
      if (isPair(key, publicKey, Signature.getInstance(algorithm))) {
        return key;
      }
    } catch (InvalidKeySpecException ofAnotherAlgorithm) {
      // Reported below.
    }
    throw new GeneralSecurityException("it is not the key of the certificate");
  }

  private static boolean isPair(PrivateKey key, PublicKey publicKey, Signature signature)
      throws GeneralSecurityException {
    signature.initSign(key);
    var signed = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signed);
  }

  /** The JDK reads only PKCS #8, which is the same key behind the name of its algorithm. */
  private static byte[] toPkcs8(byte[] key, PublicKey publicKey) {
    // That name is the first element of the public key's sequence, and shorter than 128 bytes.
    var info = publicKey.getEncoded();
    int start = 2 + (info[1] < 0 ? info[1] & 0x7f : 0);
    var algorithm = Arrays.copyOfRange(info, start, start + 2 + info[start + 1]);
    return der(SEQUENCE, VERSION_0, algorithm, der(OCTET_STRING, key));
  }

  private static byte[] der(byte tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    int lengthBytes = length < 0x80 ? 0 : (BigInteger.valueOf(length).bitLength() + 7) / 8;
    var element = ByteBuffer.allocate(2 + lengthBytes + length).put(tag);
    element.put((byte) (lengthBytes == 0 ? length : 0x80 | lengthBytes));
    for (int at = lengthBytes - 1; at >= 0; at--) {
      element.put((byte) (length >> 8 * at));
    }
    Arrays.stream(parts).forEach(element::put);
    return element.array();
  }

  private static byte[] decode(String body) throws GeneralSecurityException {
    if (body == null) {
      throw new GeneralSecurityException("it is cut short");
    }
    return Base64.getMimeDecoder().decode(body);
  }
}
