package dev.tidemark.example;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PortReservationsTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aPortIsKeptForItsServerBeforeItStartsAndBetweenItsRuns() throws IOException {
    String[] parts = PortReservations.reserve().split(":");
    InetSocketAddress address = new InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
    for (int run = 0; run < 2; run++) {
      try (Socket stranger = new Socket();
          ServerSocket server = new ServerSocket()) {
        stranger.setReuseAddress(false);
        assertThrows(BindException.class, () -> stranger.bind(address));
        server.bind(address);
      }
    }
  }
}
