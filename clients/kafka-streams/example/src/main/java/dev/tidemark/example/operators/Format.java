package dev.tidemark.example.operators;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** How a {@link Payment} is written. Readers take only the field that they need. */
enum Format {
  JSON {
    @Override
    void write(Payment payment, CodedOutputStream out) throws IOException {
      var text = new StringBuilder("{\"id\":").append(payment.id());
      if (payment.coupon() != null) {
        text.append(",\"coupon\":\"").append(payment.coupon()).append('"');
      }
      text.append(",\"tags\":[\"").append(String.join("\",\"", payment.tags()));
      text.append("\"],\"merchant\":\"").append(payment.merchant());
      text.append("\",\"payee\":\"").append(payment.payee());
      text.append("\",\"note\":\"").append(payment.note()).append("\"}");
      out.writeRawBytes(text.toString().getBytes(UTF_8));
    }

    @Override
    String readMerchant(byte[] event) {
      return text(event, "merchant");
    }
  },

  /** Behind a schema registry's five bytes. The coupon is a union with null. */
  AVRO {
    @Override
    void write(Payment payment, CodedOutputStream out) throws IOException {
      out.writeRawBytes(new byte[] {0, 0, 0, 0, 7});
      out.writeSInt64NoTag(payment.id());
      out.writeSInt32NoTag(payment.coupon() == null ? 0 : 1);
      if (payment.coupon() != null) {
        writeText(payment.coupon(), out);
      }
      out.writeSInt32NoTag(payment.tags().size());
      for (String tag : payment.tags()) {
        writeText(tag, out);
      }
      out.writeSInt32NoTag(0);
      writeText(payment.merchant(), out);
      writeText(payment.payee(), out);
      writeText(payment.note(), out);
    }

    private static void writeText(String text, CodedOutputStream out) throws IOException {
      out.writeSInt32NoTag(text.length());
      out.writeRawBytes(text.getBytes(UTF_8));
    }

    @Override
    String readMerchant(byte[] event) throws IOException {
      var in = CodedInputStream.newInstance(event);
      in.skipRawBytes(5);
      in.readSInt64();
      if (in.readSInt32() == 1) {
        in.skipRawBytes(in.readSInt32());
      }
      for (int tags = in.readSInt32(); tags > 0; tags--) {
        in.skipRawBytes(in.readSInt32());
      }
      in.readSInt32();
      return new String(in.readRawBytes(in.readSInt32()), UTF_8);
    }
  },

  PROTOBUF {
    @Override
    void write(Payment payment, CodedOutputStream out) throws IOException {
      out.writeInt64(1, payment.id());
      if (payment.coupon() != null) {
        out.writeString(2, payment.coupon());
      }
      for (String tag : payment.tags()) {
        out.writeString(3, tag);
      }
      out.writeString(4, payment.merchant());
      out.writeString(5, payment.payee());
      out.writeString(6, payment.note());
    }

    @Override
    String readMerchant(byte[] event) throws IOException {
      var in = CodedInputStream.newInstance(event);
      for (int tag = in.readTag(); tag >>> 3 != 4; tag = in.readTag()) {
        in.skipField(tag);
      }
      return in.readString();
    }
  };

  private static final int BUFFER_BYTES = 512;

  abstract void write(Payment payment, CodedOutputStream out) throws IOException;

  abstract String readMerchant(byte[] event) throws IOException;

  byte[] bytes(Payment payment) throws IOException {
    var bytes = ByteString.newOutput(BUFFER_BYTES);
    var out = CodedOutputStream.newInstance(bytes, BUFFER_BYTES);
    write(payment, out);
    out.flush();
    return bytes.toByteString().toByteArray();
  }

  String merchant(byte[] event) {
    try {
      return readMerchant(event);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A text field of JSON. */
  static String text(byte[] json, String name) {
    var text = new String(json, UTF_8);
    int start = text.indexOf(name + "\":\"") + name.length() + 3;
    return text.substring(start, text.indexOf('"', start));
  }

  /** The tags in JSON. */
  static String[] tags(byte[] json) {
    var text = new String(json, UTF_8);
    return text.substring(text.indexOf('[') + 2, text.indexOf(']') - 1).split("\",\"");
  }

  /** The id in JSON. */
  static String id(byte[] json) {
    var text = new String(json, 0, 32, UTF_8);
    return text.substring(text.indexOf(':') + 1, text.indexOf(','));
  }
}
