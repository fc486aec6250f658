//! Direct calls to librdkafka for two things that the Rust wrapper does not expose. A topic's id
//! tells a changelog from a recreated one. The offset of an end-of-partition event tells a gap in
//! the offsets from a broker that is behind.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_void};
use std::ptr::{self, NonNull};
use std::time::Duration;

use rdkafka::bindings as c;
use rdkafka::client::{Client, ClientContext};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::RDKafkaErrorCode;
use tidemark_client::LogError;

use crate::blocking_calls::coded_error;

/// A librdkafka object, which is destroyed on drop.
struct Owned<T>(NonNull<T>, unsafe extern "C" fn(*mut T));

impl<T> Owned<T> {
    fn new(pointer: *mut T, destroy: unsafe extern "C" fn(*mut T)) -> Option<Self> {
        NonNull::new(pointer).map(|pointer| Self(pointer, destroy))
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        // SAFETY: it was made with the function that destroys its type, and nothing else does.
        unsafe { self.1(self.0.as_ptr()) }
    }
}

fn millis(duration: Duration) -> i32 {
    duration.as_millis().try_into().unwrap_or(i32::MAX)
}

/// # Safety
/// `text` is null or a C string.
unsafe fn string(text: *const c_char) -> String {
    // SAFETY: the caller's promise.
    let text = NonNull::new(text.cast_mut()).map(|text| unsafe { CStr::from_ptr(text.as_ptr()) });
    text.unwrap_or_default().to_string_lossy().into()
}

/// # Safety
/// `start` is null, or has `len` bytes that last for `'a`.
unsafe fn bytes<'a>(start: *const c_void, len: usize) -> Option<&'a [u8]> {
    // SAFETY: the caller's promise.
    (!start.is_null()).then(|| unsafe { std::slice::from_raw_parts(start.cast(), len) })
}

/// A topic's id and the number of its partitions, if it exists.
pub(crate) fn describe_topic(
    client: &Client<impl ClientContext>,
    topic: &str,
    timeout: Duration,
) -> Result<Option<([u8; 16], u32)>, LogError> {
    let silent = || LogError::Unavailable(format!("Kafka did not describe {topic}"));
    let name = CString::new(topic).map_err(|error| LogError::Invalid(error.to_string()))?;
    // SAFETY: the client outlives the call, and the request copies its arguments. All that is read
    // from the reply belongs to `event`, which lasts to the end of the block.
    unsafe {
        let queue = c::rd_kafka_queue_new(client.native_ptr());
        let queue = Owned::new(queue, c::rd_kafka_queue_destroy).ok_or_else(silent)?;
        let names = c::rd_kafka_TopicCollection_of_topic_names([name.as_ptr()].as_mut_ptr(), 1);
        let names = Owned::new(names, c::rd_kafka_TopicCollection_destroy).ok_or_else(silent)?;
        let queue = queue.0.as_ptr();
        c::rd_kafka_DescribeTopics(client.native_ptr(), names.0.as_ptr(), ptr::null(), queue);
        let event = c::rd_kafka_queue_poll(queue, millis(timeout));
        let event = Owned::new(event, c::rd_kafka_event_destroy).ok_or_else(silent)?;
        let code = c::rd_kafka_event_error(event.0.as_ptr()).into();
        if code != RDKafkaErrorCode::NoError {
            let why = string(c::rd_kafka_event_error_string(event.0.as_ptr()));
            return Err(coded_error(code, why));
        }
        let result = c::rd_kafka_event_DescribeTopics_result(event.0.as_ptr());
        let mut count = 0;
        let topics = c::rd_kafka_DescribeTopics_result_topics(result, &mut count);
        let description = (count == 1).then(|| *topics).ok_or_else(silent)?;
        let error = c::rd_kafka_TopicDescription_error(description);
        match c::rd_kafka_error_code(error).into() {
            RDKafkaErrorCode::NoError => {}
            RDKafkaErrorCode::UnknownTopicOrPartition => return Ok(None),
            code => return Err(coded_error(code, format!("{topic}: {code}"))),
        }
        let id = c::rd_kafka_TopicDescription_topic_id(description);
        let high = c::rd_kafka_Uuid_most_significant_bits(id).cast_unsigned();
        let low = c::rd_kafka_Uuid_least_significant_bits(id).cast_unsigned();
        c::rd_kafka_TopicDescription_partitions(description, &mut count);
        Ok(Some(((u128::from(high) << 64 | u128::from(low)).to_be_bytes(), count as u32)))
    }
}

/// A record, the end of a partition, or an error.
pub(crate) struct Polled<'a> {
    message: Owned<c::rd_kafka_message_t>,
    _consumer: &'a BaseConsumer,
}

impl<'a> Polled<'a> {
    /// The consumer must have a `group.id`.
    pub(crate) fn next(consumer: &'a BaseConsumer, wait: Duration) -> Option<Self> {
        // SAFETY: the consumer outlives the message.
        let message =
            unsafe { c::rd_kafka_consumer_poll(consumer.client().native_ptr(), millis(wait)) };
        Some(Self {
            message: Owned::new(message, c::rd_kafka_message_destroy)?,
            _consumer: consumer,
        })
    }

    fn fields(&self) -> &c::rd_kafka_message_t {
        // SAFETY: it is ours until we drop it.
        unsafe { self.message.0.as_ref() }
    }

    pub(crate) fn code(&self) -> RDKafkaErrorCode {
        self.fields().err.into()
    }

    /// Of the record, or of the end.
    pub(crate) fn offset(&self) -> i64 {
        self.fields().offset
    }

    pub(crate) fn key(&self) -> Option<&[u8]> {
        // SAFETY: the message holds its key.
        unsafe { bytes(self.fields().key, self.fields().key_len) }
    }

    /// Of an error, this is its text.
    pub(crate) fn value(&self) -> Option<&[u8]> {
        // SAFETY: the message holds its value.
        unsafe { bytes(self.fields().payload, self.fields().len) }
    }

    pub(crate) fn timestamp(&self) -> i64 {
        // SAFETY: the timestamp's type is optional.
        unsafe { c::rd_kafka_message_timestamp(self.fields(), ptr::null_mut()) }
    }

    pub(crate) fn header(&self, name: &CStr) -> Option<&[u8]> {
        let (mut headers, mut value, mut len) = (ptr::null_mut(), ptr::null(), 0);
        // SAFETY: the message holds its headers. A call that fails leaves its results null.
        unsafe {
            c::rd_kafka_message_headers(self.fields(), &mut headers);
            let headers = NonNull::new(headers)?.as_ptr();
            c::rd_kafka_header_get_last(headers, name.as_ptr(), &mut value, &mut len);
            bytes(value, len)
        }
    }
}
