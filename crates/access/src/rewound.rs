//! A socket whose first bytes have been read already, and are read once more.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, ReadBuf};

use crate::{Filtered, ReadFilter, Socket};

struct First(Vec<u8>);

/// Gives `first`, and then what `socket` does.
pub fn rewound(first: &[u8], socket: Socket) -> Socket {
    Box::new(Filtered::new(socket, First(first.into())))
}

impl ReadFilter for First {
    fn poll_read(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.0.is_empty() {
            return socket.poll_read(cx, buffer);
        }
        let len = self.0.len().min(buffer.remaining());
        buffer.put_slice(self.0.drain(..len).as_slice());
        Poll::Ready(Ok(()))
    }
}
