package dev.tidemark.client.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.Certificate;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys in the forms that OpenSSL and cert-manager write. */
class PemTest {
  private static KeyPair pair(String algorithm, int bits) throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bits);
    return generator.generateKeyPair();
  }

  /** A private key is written in PKCS #1 or SEC 1. */
  static String pem(Object object) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }

  static String selfSigned(KeyPair pair) throws Exception {
    var name = new X500Name("CN=worker");
    var algorithm = pair.getPublic().getAlgorithm().equals("RSA") ? "RSA" : "ECDSA";
    var signer = new JcaContentSignerBuilder("SHA256with" + algorithm).build(pair.getPrivate());
    var end = new Date(System.currentTimeMillis() + 86_400_000);
    return pem(
        new JcaX509v3CertificateBuilder(
                name, BigInteger.ONE, new Date(0), end, name, pair.getPublic())
            .build(signer));
  }

  private static Certificate certificate(KeyPair pair) throws Exception {
    return Pem.certificates(selfSigned(pair)).get(0);
  }

  @ParameterizedTest
  @CsvSource({"RSA, 2048", "RSA, 3072", "EC, 256", "EC, 384", "EC, 521"})
  void aKeyInItsAlgorithmsOwnFormIsRead(String algorithm, int bits) throws Exception {
    var pair = pair(algorithm, bits);
    var pem = pem(pair.getPrivate());
    assertFalse(pem.contains("BEGIN PRIVATE KEY"));
    assertEquals(pair.getPrivate(), Pem.key(pem, certificate(pair)));
  }

  @Test
  void aKeyThatCannotServeSaysWhy() throws Exception {
    var certificate = certificate(pair("EC", 256));
    var other = pem(pair("EC", 256).getPrivate());
    assertRefused("not the key of", other, certificate);
    assertRefused("not the key of", pem(pair("RSA", 2048).getPrivate()), certificate);
    assertRefused("cut short", other.substring(0, 60), certificate);
    assertRefused("password", other.replace("EC PRIVATE", "ENCRYPTED PRIVATE"), certificate);
    assertRefused("no PEM private key", pem(certificate), certificate);
  }

  private static void assertRefused(String why, String pem, Certificate certificate) {
    var error = assertThrows(GeneralSecurityException.class, () -> Pem.key(pem, certificate));
    assertTrue(error.getMessage().contains(why), error::getMessage);
  }
}
