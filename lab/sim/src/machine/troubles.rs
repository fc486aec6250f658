use parking_lot::Mutex;

use crate::machine::Host;

/// A temporary fault of the network, the bucket or the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trouble {
    /// Nothing gets from the first to the second.
    Cut(Host, Host),
    /// It refuses every request.
    Down(Host),
    /// It refuses most requests.
    Throttling(Host),
    /// It refuses some requests.
    Flaky(Host),
    /// It takes up to seconds.
    Slow(Host),
    /// It carries out some requests and loses the answer.
    LosingAnswers(Host),
    /// It carries out some requests long after the caller has given up.
    Late(Host),
    /// Streams break at random.
    Resets,
    /// Some messages, and so all behind them, are delayed for seconds.
    HeldMessages,
}

/// The faults that are in force. The same one may be there several times.
#[derive(Default)]
pub(crate) struct Troubles(Mutex<Vec<Trouble>>);

impl Troubles {
    pub(crate) fn begin(&self, trouble: Trouble) {
        self.0.lock().push(trouble);
    }

    pub(crate) fn end(&self, trouble: Trouble) {
        let mut troubles = self.0.lock();
        let index = troubles.iter().position(|other| *other == trouble).expect("it had begun");
        troubles.swap_remove(index);
    }

    pub(crate) fn has(&self, trouble: Trouble) -> bool {
        self.0.lock().contains(&trouble)
    }
}
