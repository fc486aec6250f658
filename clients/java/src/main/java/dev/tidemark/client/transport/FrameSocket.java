package dev.tidemark.client.transport;

import static dev.tidemark.client.transport.Constants.SOCKET_BUFFER_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.MessageLite;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.util.function.IntConsumer;

/**
 * The frames of crates/protocol/frames.md on a blocking socket. One thread reads, and one writes.
 */
public final class FrameSocket {
  public static final byte[] PREFACE = "tidemark/1\r\n".getBytes(US_ASCII);

  /** A node ignores it. A status page then answers, and so shows that the port is the wrong one. */
  private static final byte[] HTTP_HEAD_END = "\r\n\r\n".getBytes(US_ASCII);

  private static final int MAX_PAYLOAD_BYTES = 16 << 20;

  /** In the order of their numbers. */
  public enum Kind {
    MESSAGE,
    HELLO,
    HEARTBEAT,
    CLOSE,
    PACKED
  }

  private static final Kind[] KINDS = Kind.values();

  /** What was read. */
  public record Frame(Kind kind, byte[] payload) {}

  /** The other side speaks another protocol. */
  static final class UnknownKind extends ProtocolException {
    private static final long serialVersionUID = 1;

    final int number;

    UnknownKind(int number) {
      super("it sent a frame of kind " + number);
      this.number = number;
    }
  }

  private final DataInputStream input;
  private final DataOutputStream output;
  private final IntConsumer traffic;

  /** {@code traffic} is told the size of each payload, in either direction. */
  public FrameSocket(Socket socket, IntConsumer traffic) throws IOException {
    this.traffic = traffic;
    input =
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), SOCKET_BUFFER_BYTES));
    output =
        new DataOutputStream(
            new BufferedOutputStream(socket.getOutputStream(), SOCKET_BUFFER_BYTES));
  }

  public Frame read() throws IOException {
    int kind = input.readUnsignedByte();
    if (kind >= KINDS.length) {
      throw new UnknownKind(kind);
    }
    int length = input.readInt();
    if (length < 0 || length > MAX_PAYLOAD_BYTES) {
      throw new ProtocolException("it sent a frame that is over the limit");
    }
    var payload = new byte[length];
    input.readFully(payload);
    traffic.accept(length);
    return new Frame(KINDS[kind], payload);
  }

  /** Sends what a client begins with. */
  void greet(byte[] hello) throws IOException {
    output.write(PREFACE);
    write(Kind.HELLO, hello, hello.length);
    write(Kind.HEARTBEAT, HTTP_HEAD_END, HTTP_HEAD_END.length);
    flush();
  }

  public void write(Kind kind, byte[] payload, int length) throws IOException {
    writeHeader(kind, length);
    output.write(payload, 0, length);
  }

  public void write(MessageLite message) throws IOException {
    writeHeader(Kind.MESSAGE, message.getSerializedSize());
    message.writeTo(output);
  }

  private void writeHeader(Kind kind, int length) throws IOException {
    output.writeByte(kind.ordinal());
    output.writeInt(length);
    traffic.accept(length);
  }

  public void flush() throws IOException {
    output.flush();
  }
}
