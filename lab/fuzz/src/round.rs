//! One round: a series of inputs, on a thread and a clock of their own.

use std::cell::Cell;
use std::ops::AddAssign;
use std::sync::{Once, mpsc};
use std::time::Duration;

use fastrand::Rng;
use futures::future::LocalBoxFuture;

use crate::counting_allocator;

/// A round takes well under a second. One that takes this long is in an endless loop.
const ROUND_LIMIT: Duration = Duration::from_secs(120);

thread_local! {
    static PANICKED: Cell<bool> = const { Cell::new(false) };
}

/// One kind of input, and the code that is fed with it.
pub struct Target {
    /// What the command line calls it.
    pub name: &'static str,
    /// How many inputs share one setting.
    pub round_inputs: u64,
    /// How many rounds a full run has.
    pub rounds: u64,
    /// The most memory that one input may take.
    pub limit_bytes: usize,
    /// Feeds inputs for as long as [`Round::wants_input`].
    pub run: fn(&mut Round) -> LocalBoxFuture<'_, ()>,
}

/// What some rounds have done.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// How many inputs there were.
    pub inputs: u64,
    /// How many of them got past the decoder. Too few would mean that little was tested.
    pub accepted: u64,
    /// The most memory that one took.
    pub peak_bytes: usize,
}

/// A target's view of its round.
pub struct Round {
    /// The source of all choices.
    pub random: Rng,
    target: &'static Target,
    totals: Totals,
}

impl Target {
    /// Runs the round that follows from `seed`. If it fails, stderr says why.
    pub fn round(&'static self, seed: u64) -> Option<Totals> {
        // Tokio swallows the panic of a task that nobody waits for.
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let print = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                PANICKED.set(true);
                print(panic);
            }));
        });
        let (finish, finished) = mpsc::channel();
        let run = move || {
            let mut round =
                Round { random: Rng::with_seed(seed), target: self, totals: Totals::default() };
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().start_paused(true).build().expect("no runtime");
            runtime.block_on((self.run)(&mut round));
            drop(runtime);
            let _ = finish.send((!PANICKED.get()).then_some(round.totals));
        };
        let thread = std::thread::Builder::new().name(format!("{} --seed {seed}", self.name));
        thread.spawn(run).expect("no thread");
        let result = finished.recv_timeout(ROUND_LIMIT);
        if let Err(mpsc::RecvTimeoutError::Timeout) = result {
            eprintln!("'{} --seed {seed}' does not end", self.name);
        }
        result.ok()?
    }
}

impl Round {
    /// Checks the previous input, and returns whether there is to be another.
    pub fn wants_input(&mut self) -> bool {
        let (bytes, input) = (counting_allocator::take_peak_bytes(), self.totals.inputs);
        if input > 0 && !PANICKED.get() {
            assert!(bytes <= self.target.limit_bytes, "input {input} took {bytes} bytes");
            self.totals.peak_bytes = self.totals.peak_bytes.max(bytes);
        }
        let wanted = input < self.target.round_inputs && !PANICKED.get();
        self.totals.inputs += u64::from(wanted);
        wanted
    }

    /// Notes whether the present input got past the decoder.
    pub fn note(&mut self, accepted: bool) {
        self.totals.accepted += u64::from(accepted);
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.inputs += other.inputs;
        self.accepted += other.accepted;
        self.peak_bytes = self.peak_bytes.max(other.peak_bytes);
    }
}
