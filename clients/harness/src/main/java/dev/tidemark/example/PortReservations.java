package dev.tidemark.example;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Reserves loopback ports for servers that start later, or that restart. */
public final class PortReservations {
  private static final String HOST = "127.0.0.1";
  private static final List<Socket> RESERVED = new ArrayList<>();

  private PortReservations() {}

  /**
   * Keeps the port bound until this process ends, so that no other process gets it. Linux still
   * lets the server listen there. On other systems the port is only checked to be free.
   */
  public static synchronized String reserve() throws IOException {
    Socket socket = new Socket();
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(HOST, 0));
    String address = HOST + ":" + socket.getLocalPort();
    if (System.getProperty("os.name").equals("Linux")) {
      RESERVED.add(socket);
    } else {
      socket.close();
    }
    return address;
  }
}
