use std::time::Duration;

use parking_lot::Mutex;

use crate::machine::Host;

/// A temporary fault of the network, the bucket or the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outage {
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
    /// The bucket answers these requests of a node so much later.
    Delayed(Host, Requests, Duration),
    /// It refuses them.
    Refused(Host, Requests),
    /// The bucket refuses that host's GETs or PUTs in one folder.
    Barred(Host, &'static str, &'static str),
    /// Each read of a node's disk takes so much longer.
    SlowDisk(Host, Duration),
    /// Streams break at random.
    Resets,
    /// Some messages, and so all behind them, are delayed for seconds.
    DelayedMessages,
}

/// A kind of request to the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Requests {
    All,
    Gets,
    Listings,
    /// The PUTs of files.
    Uploads,
}

/// The faults that are in force. The same one may be there several times.
#[derive(Default)]
pub(crate) struct Outages(Mutex<Vec<Outage>>);

impl Outages {
    pub(crate) fn begin(&self, outage: Outage) {
        self.0.lock().push(outage);
    }

    pub(crate) fn end(&self, outage: Outage) {
        let mut outages = self.0.lock();
        let index = outages.iter().position(|other| *other == outage).expect("it had begun");
        outages.swap_remove(index);
    }

    /// The longest delay that `of` finds among them.
    pub(crate) fn delay(&self, of: impl Fn(Outage) -> Option<Duration>) -> Option<Duration> {
        self.0.lock().iter().copied().filter_map(of).max()
    }

    pub(crate) fn has(&self, outage: Outage) -> bool {
        self.0.lock().contains(&outage)
    }
}
