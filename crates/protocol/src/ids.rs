//! Offsets, epochs, generations and timestamps, as distinct types so that they cannot be mixed up.

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            /// The first one.
            pub const ZERO: Self = Self(0);

            /// The one after this.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A position in a changelog partition. State at an offset holds the committed records below it.
    Offset
}
id! {
    /// Fences a partition's earlier owners. The store issues it at open; an import is epoch 0.
    Epoch
}
id! {
    /// Orders a task's owners, where the log issues such a number.
    LogEpoch
}
id! {
    /// Fences a partition's earlier primaries.
    Generation
}
id! {
    /// Tells a partition from an earlier one of the same name that was dropped. Starts at 1.
    Incarnation
}
id! {
    /// Milliseconds of stream time: a record's timestamp, or the highest of them so far.
    Timestamp
}
