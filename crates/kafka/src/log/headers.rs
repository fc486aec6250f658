//! The headers of a changelog's records, and the *marks* with which a clone's changelog begins.

use std::ffi::CStr;

use tidemark_client::LogError;
use tidemark_protocol::Offset;

use crate::connection::librdkafka_ffi::Polled;
use crate::log::kafka_log::{Shared, Topic};

/// Holds a record's timestamp, which may be any number. Kafka's own must be near the wall clock.
pub(crate) const TIME_HEADER: &CStr = c"tidemark-time";
/// A mark's header.
pub(crate) const MARK: &CStr = c"tidemark-clone-origin";
/// A mark's key. To a window or session store its end is the time 0, so a late mark moves no stream time.
pub(crate) const MARK_KEY: &[u8] = b"tidemark-clone-origin\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";
/// Where a clone's changelog starts.
pub(crate) const KEPT_MARK: Offset = Offset(1);
/// Where the clone's own records start.
pub(crate) const AFTER_MARKS: Offset = Offset(2);
/// librdkafka replaces a time of 0 with the present. So such a row is written with 1 ms, and this header.
pub(crate) const TIME_ZERO: &CStr = c"tidemark-clone-time";
/// Without this header, Streams would read a value of `suppress()` in an earlier format.
pub(crate) const BUFFER_VERSION: (&CStr, &[u8]) = (c"v", &[3]);

/// The time of a record in a Kafka Streams changelog.
pub(crate) fn time_of(record: &Polled<'_>) -> i64 {
    match record.timestamp() {
        1 if record.header(TIME_ZERO).is_some() => 0,
        time => time,
    }
}

/// Whether it has the format in which `suppress()` has logged its values since Kafka 2.6.
pub(crate) fn is_of_buffer(record: &Polled<'_>) -> bool {
    record.header(BUFFER_VERSION.0) == Some(BUFFER_VERSION.1)
}

/// Whether a second command has written it, perhaps after a pause and into a running job's log. Marks need
/// fixed offsets, so they are in no transaction, and nothing fences them.
pub(crate) fn is_late_mark(record: &Polled<'_>) -> bool {
    record.key() == Some(MARK_KEY)
        && record.offset().cast_unsigned() >= AFTER_MARKS.0
        && record.header(MARK).is_some()
}

impl Shared {
    /// Whether a changelog with this first offset and end starts with a clone's mark. A replay asks after each
    /// read, so a mark is fetched only once.
    pub(crate) fn starts_with_mark(
        &self,
        topic: &Topic,
        index: u32,
        (start, end): (Offset, Offset),
    ) -> Result<bool, LogError> {
        if start != KEPT_MARK {
            return Ok(false);
        }
        let is_known = self.marked.lock().contains(&(topic.id, index));
        let is_marked = is_known || self.mark_at(topic, index, start, end)?.is_some();
        self.marked.lock().extend(is_marked.then_some((topic.id, index)));
        Ok(is_marked)
    }

    pub(crate) fn mark_at(
        &self,
        topic: &Topic,
        index: u32,
        at: Offset,
        end: Offset,
    ) -> Result<Option<Vec<u8>>, LogError> {
        Ok(self
            .first_record(topic, index, at..end.min(at.next()), |it| {
                it.header(MARK).map(Vec::from)
            })?
            .flatten())
    }
}
